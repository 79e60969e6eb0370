"""The evaluation of a version on the members' untrained rows, without I/O (docs/evaluation.md).

A member turns its scores into `counts` under a `layout`. The screener checks their `validity`, the
leader opens what `disclosure` allows of their masked sum, and `figures` computes the `result`.
"""
