"""A CSV file is read only if it has exactly one reading, or if its dialect is declared."""
