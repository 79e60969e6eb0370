"""Federated AUC training on a replicated coordinator."""

__version__ = "0.7.0"
