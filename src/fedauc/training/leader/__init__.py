"""The leader's side of a round: from the members' sum to the next version."""
