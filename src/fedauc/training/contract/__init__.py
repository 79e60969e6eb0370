"""What members and the leader exchange in a round, and the interfaces of both."""
