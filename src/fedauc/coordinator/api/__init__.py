"""Answers the requests of operators, analysts, auditors and the authority."""
