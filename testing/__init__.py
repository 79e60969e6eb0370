"""Test machinery that the wheel omits: the deterministic simulator and the in-process runner."""
