"""The leader's side of a job: its submission, and one masked sum per version."""
