"""Reads a table, and scores, explains or evaluates its rows with a model."""
