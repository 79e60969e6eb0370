"""The arithmetic and the keys of the masked sum. docs/privacy.md specifies the protocol."""
