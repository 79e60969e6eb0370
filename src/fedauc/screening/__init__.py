"""Screening: member weights from a comparison with trusted reference rows."""
