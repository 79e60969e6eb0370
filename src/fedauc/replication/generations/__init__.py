"""Changes of the voters: planning a generation, copying its log and joining it."""
