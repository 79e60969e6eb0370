"""Production members with a scenario's delays, attacks and faults around them."""
