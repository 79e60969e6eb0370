"""Delays, limited capacity and partitions between the local processes."""
