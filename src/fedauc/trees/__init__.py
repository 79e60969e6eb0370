"""The boosting stage's model and algorithm, without I/O. See docs/design/boosting.md."""
