# Small terms take turns

**Problem.** A member uploads one dense vector per class, whatever its row count: 57,000 words in a network round of `card_window`,
and 16,000 in a rule round. On three sites, the two inbound links were 75% busy in the network stage with 300 members, and over 90%
with 1,000. Most of those bytes carry almost nothing.

| The smallest terms that together hold | 0.1% | 1% | 5% | 10% | All |
|---|---|---|---|---|---|
| 300 members: fraud; legitimate | 191; 13 | 212; 49 | 230; 136 | 241; 200 | 271; 300 |
| 1,000 members | 369; 53 | 450; 199 | 517; 552 | 551; 762 | 634; 1,000 |

**Limit.** A term costs 1.8 ms of one 1 Gbit/s link in a network round, and 0.5 ms in a rule round. With 1,633 terms on two links, that
is 1.49 s and 0.42 s per round. Halving them needs legitimate terms too, and not only the negligible fraud terms.

[The masked sum](../../docs/design/masking.md) has the rules that were chosen.
