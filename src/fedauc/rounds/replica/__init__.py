"""A replica's state machine: it applies the log, and routes each event to its model."""
