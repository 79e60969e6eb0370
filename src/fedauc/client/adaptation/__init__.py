"""Adapts the shared model to one bank, with rows and columns that stay at that bank."""
