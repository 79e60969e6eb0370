"""Flower 1.42 on fedauc's data, features and network. The entry point is `measure`."""
