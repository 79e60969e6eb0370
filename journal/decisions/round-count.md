# Fewer rounds to the target

## Problem

On three sites, `card_window` needed 23 to 31 network rounds and 12 to 25 rounds with rules to reach its target.
A network round took 1.33 s with 300 members and 2.58 s with 1,000, and a round with rules 0.55 and 0.99 s.

## Decision

- The network's phases end sooner in proportion to a round's bytes, if rules can replace its rounds.
- The leader grows the first two levels of nodes on the step rows.
