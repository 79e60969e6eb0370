"""Decides by a hash of each row whether it trains or reports."""
