"""The worker processes and worker hosts, and a replica's connections to them."""
