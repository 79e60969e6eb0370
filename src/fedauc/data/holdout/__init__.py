"""Reads the operator's held-out table, and splits it into its parts."""
