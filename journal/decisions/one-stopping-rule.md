# One stopping rule and one selection

## Problem

1,145 lines and 39 constants decided when a stage stops and what it keeps. One timed `card_window` job in nine lost .024 recall to a
[blend that validated better by chance](../bugs/trees/blend-selection-lowers-proven-rules.md).
