"""Raft for the voters of one generation, with repair, archiving and erasure. No I/O."""
