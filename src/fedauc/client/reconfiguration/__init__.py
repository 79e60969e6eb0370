"""The steps of `fedauc reconfigure`: a survey of the replicas, then a planned or forced change."""
