"""The masked sum without I/O. docs/design/masking.md specifies the protocol.

A member encodes its gradients (`codec`) and adds masks (`streams`). Workers reduce their shares
(`shares`). The three roles (`leader`, `screener`, `helper`) then open one sum of a `plan`.
"""
