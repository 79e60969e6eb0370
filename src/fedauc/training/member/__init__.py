"""A member's side of a round: from its rows to its update."""
