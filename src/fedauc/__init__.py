"""Federated AUC training on a replicated coordinator."""

__version__ = "0.4.0"
