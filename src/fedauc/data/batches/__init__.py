"""Consecutive rows of a table, in the form that every reader returns."""
