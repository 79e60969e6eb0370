"""Models, objectives, the score pool, optimizers and metrics. No I/O."""
