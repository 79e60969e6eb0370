"""A worker's state machines: they take members' updates and deliver versions."""
