"""An operator's connection to a cluster, and the operations on it."""
