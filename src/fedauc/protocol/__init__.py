"""The messages of members and operators, and the job file."""
