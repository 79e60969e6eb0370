"""One training step, split among members, the leader and the screener. No I/O."""
