"""Streams the rows of a table's files."""
