# A month of network sums reveals a few rows, and bursts

- **Found by:** `benchmarks/privacy/daily_recovery.py`. [Earlier attempts](../../decisions/limits-of-row-privacy.md) changed the norm limit and the noise.
- **Cause:** a fit is limited by the other rows, and not by the noise. Four times the noise in the warm starts had changed nothing.
- **Outcome: given up** after the attempt below. `tests/known_issues/test_row_privacy.py` has the expected failures.

## The audit

The earlier controls were 1,000 held-out rows, too few to compare designs. `--controls` now takes the members' rows of other generator seeds. After only 20 steps, a fit matched 49 unique rows
where 55 were expected, so those controls have no bias of their own.

## The attempt: a lasting swap of a quarter of the cells

`experiments/cell_swap.py` has it. A hash of the row selects the hidden cells, so they stay hidden when the window slides and the donors change. Equal rows hide the same cells.
A member with one fraud row takes its donors from its legitimate rows, and a member with one row in all has none. Large jobs would not swap, because their sums have no noise either.
So `instant_scams` and `card_window` were not run. The figures are from a copy with other hash keys.

Cells are the matches of one fit to 30 warm starts on `bank_pilot`, seed 77, with the chance level in parentheses.

| | Unique rows within 0.25 | Within 0.5 | All rows within 0.25, mostly bursts |
|---|---|---|---|
| The same rows | 8 (0.9) | 141 (65) | 237 of 3,968 |
| With a swap of the fraud rows | 2 (2.8) | 67 (49) | **332** |
| A sliding window | 11 (5.2) | 317 (270) | 181 of 7,974 |
| With a swap of both classes | 6 (4.2) | **237 (182)** | 42 |

The swap removed three quarters of the excess on the same rows, but none on the sliding window, where the excess is smaller. It does not reliably hide bursts: their rows differ in a counter,
so each hides other cells.

Cells are AUC; recall. On `bank_pilot`, they are the median of five unused seeds. On the public tables, they are the report rows' mean of two seeds. Bold figures miss a target that holds today.

| Swap, in the network stage | `bank_pilot` | hotels | movies | stops | voters |
|---|---|---|---|---|---|
| The target | .9318; .241 | .9434; .428 | .9700; .506 | .8386; .007 | .8830; .019 |
| None | .9350; .236 | .9477; .416 | .9740; .551 | .8397; .019 | .8828; .026 |
| A quarter, of the fraud rows | .9338; .229 | **.9356**; .344 | **.9671; .483** | **.8362**; .008 | .8616; **.018** |
| A quarter, of both classes | .9341; .222 (three tuning seeds) | **.9306**; .268 | **.9691**; .528 | **.8355**; .012 | .8810; .027 |
| The same, of numbers only | | **.9388**; .365 | **.9691**; .528 | .8390; .014 | .8823; .022 |
| A tenth, of both classes | | .9435; .387 | .9724; .531 | **.8378**; .013 | .8823; .023 |

Swapping in the boosting stage too changed these by at most .0008 AUC. No fit ran on the last two rows.

**Rejected:** every swap of a quarter misses targets on real tables, by up to .017 AUC against no swap, or .021 for the fraud rows alone. It would also leave three quarters of a recovered row true.

**Wrong guess:** that swapping only the fraud rows would be nearly free, as it was on the tuning seeds of `bank_pilot`. It cost voters .021 AUC. Probably a combination of values
that only swapped rows have becomes a sign of fraud.
