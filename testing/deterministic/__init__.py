"""Runs the real replicas, workers and member sessions on a virtual clock, network and disk."""
