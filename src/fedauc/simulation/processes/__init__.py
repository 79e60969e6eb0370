"""Starts, measures and ends a simulation's child processes."""
