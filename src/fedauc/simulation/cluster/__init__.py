"""A deployment on this machine, the job on it, and the faults injected into it."""
