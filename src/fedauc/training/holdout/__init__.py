"""The coordinator's held-out rows: their stored chunks, and the scores of those."""
