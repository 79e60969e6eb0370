"""A replica's connections to the other replicas, and its control port."""
