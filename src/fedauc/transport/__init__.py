"""Message connections over mutual TLS, and their flow control."""
