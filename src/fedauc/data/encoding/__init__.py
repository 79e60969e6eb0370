"""Converts cells to a model's inputs, labels, days and row IDs, and samples rows."""
