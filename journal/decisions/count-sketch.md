# The buckets of a large job share their counting cells

## Problem

On three sites, the three counting rounds of `card_window` and the delivery of their columns took 18 s with 300 members, and 54 s with 1,000.
Each round uploaded two vectors of 338,093 words, and the columns had 1.3 MB. Members of 0.5.0 must keep working, and they know only
bins by a row's fold.

## Decision

The three rounds remain. Each fold maps the codes to a third as many cells, with its own rotation of each block of codes.
The digit columns carry that map in their `fold_bins`, so a member needs no new code.
