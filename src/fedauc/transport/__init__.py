"""WebSocket connections over mutual TLS."""
