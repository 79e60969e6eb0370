"""A synthetic payments consortium.

`population` decides who holds which rows, `patterns` and `columns` what a row contains, and
`writing` streams the files. Changing any of them invalidates benchmarks/pooled_reference.json.
`traffic`, `merchants` and `days` extend them to the several days of the `cards` preset.
`window` is a separate generator for the presets with weeks of payments.
"""
