"""A replica's files beside its log, and the offline check of the log."""
