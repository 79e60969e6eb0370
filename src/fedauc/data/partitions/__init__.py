"""Reads a member's files into samples of encoded rows."""
