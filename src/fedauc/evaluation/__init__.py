"""The evaluation of a version on the members' untrained rows, without I/O.

docs/operators/evaluation.md describes it.
A member turns its scores into `counts` under a `layout`. The screener checks their `validity` and
`influence`, the leader opens what `differences`, `disclosure` and `sketches` allow of their masked
sum, and `figures` computes the `result`. If too many rows share a bin, the members count again
under a `refinement`.
"""
