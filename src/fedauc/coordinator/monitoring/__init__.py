"""What a replica observes of its health, its disk, its quorums and its clients."""
