# A large job's network stage has ten rounds

## Problem

On three sites, `card_window` with 300 members spent 22 s in 18 network rounds and 8 s in its counts, before its first rule.
The goal was 13 s for both.
