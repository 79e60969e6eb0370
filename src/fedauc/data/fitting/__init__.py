"""Fits a feature spec and the column statistics on the held-out table."""
