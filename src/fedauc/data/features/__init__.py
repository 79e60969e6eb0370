"""The feature spec, and what it stores about columns, values and the split."""
