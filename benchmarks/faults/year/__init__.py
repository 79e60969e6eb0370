"""A year of operation on real processes, with a simulated wall clock."""
