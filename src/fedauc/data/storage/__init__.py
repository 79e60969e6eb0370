"""Where files are kept: local directories, S3 buckets, and Delta tables in either."""
