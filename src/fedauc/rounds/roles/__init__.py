"""A replica as the helper or the screener of another replica's rounds."""
