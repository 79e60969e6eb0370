"""One replica's copy of the log on its disk."""
