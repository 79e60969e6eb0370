"""The boosting stage of a job: after the network, each round adds rules to its frozen score."""
