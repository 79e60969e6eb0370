"""Exports a model as an ONNX graph."""
