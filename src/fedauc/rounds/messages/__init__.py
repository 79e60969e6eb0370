"""What the state machines send to each other, and what they ask of their process."""
