# Absent members make their card BINs look fraudulent

**Problem.** With 10% slow members and 5% `ipm` members, card_window's boosting versions were .007 below the network.

All figures are single runs in process, on `card_window --rows 600000 --members 100 --seed 1`. Each starts from one honest network (.9419; .341), and shows the test AUC and
the recall at 0.1% after 30 boosting rounds. The slow members hold 15% of the fraud rows and 23% of the legitimate rows. The hostile ones hold 3% and 4%, and are screened to about a tenth.

| | All present | 10% slow | 5% `ipm` and `score_shift` |
|---|---|---|---|
| As it was | .9439; .359 | .9407; .320 | .9399; .305 |
| Small honest members [keep their weight](screening-histograms.md#a-shared-budget) | | | .9414; .317 |
| Each coordinate is at least the step rows' value, less two standard errors | .9439; .360 | .9404; .335 | |
| The same with one standard error, for the legitimate class | | .9382; .340 | |
| **The rules do not read `card_bin`** | | .9434; .354 | .9435; .349 |

**Cause.** Small banks refer their fraud to investigation units. When such a bank is slow or excluded, the sums have the fraud rows of its BINs and none of their legitimate rows.
So absence alone explains the loss, and exclusion is one kind of absence. The 12 waiting rounds repaired most of it (.9442; .353 at the end, against .9450; .363), but an excluded member never returns.

**Failed.** A lower limit from the step rows acts only once a region's legitimate rows score high, because the loss gives the others almost no weight. The splitter also finds smaller regions that the step rows cannot measure.

**Chosen.** The counting rounds show the defect before any rule exists, and there every legitimate step row has the same weight. Take the values whose fraud share is over e times their legitimate share:

| Legitimate step rows with such a value | Observed | Expected from the members' counts |
|---|---|---|
| `card_bin`, all present | 3 | 4 |
| `card_bin`, 10% slow | 4,537 | 11 |
| `card_bin`, `ipm` | 710 | 24 |
| The other 8 features there, and 10 of instant_scams, bank_pilot and cards-40k | At most 1.14 times as many as expected | |

A feature gets no columns if the excess is significant, and refutes the ratio of e. The second condition keeps an informative feature such as the merchant, whose false counts would otherwise remove it cheaply.
Neutralizing single values was not built: a bank with 0.05% of the rows has 12 step rows for its 16 BINs, so about half of them would stay.

**Missing fraud rows do the same in reverse.** Without members that hold 30% of the fraud, `card_window --rows 900000 --members 100 --seed 2` lost .0189 of its report AUC. Its rules gained nothing, and the stage ended early.
The same test now covers both classes. It removed two features there, and 20 rounds raised the test AUC from the network's .9310 to .9356. It removed none from instant_scams, cards-40k, rules-40k or bank_pilot.
The test of the first version, `test_feature_is_not_used_if_members_lack_some_values_legitimate_rows`, became `..._rows_of_one_class`.

## A test in every round

That test misses a member that leaves after the counting rounds, and every column that is not counted. It also misses slow members, since those rounds wait for them.

**It was also the cause of the divergence on `cards-1200k`.** Both of two all-honest jobs fell from a validation AUC of .921 to .883 and .886, after about 80 rounds. One bank with 12% of the rows lacks a column.
The screen lowered that bank a little, so the column's missing bin had too few legitimate rows. Rules raised that bin's scores, and so the bank's coefficients, and the screen lowered it further.
In four rounds, the bin's legitimate sum fell from 35,600 to 136. **Wrong guesses:** the network's constants, equal sentinel rows, and overlapping leaves that the step rows do not show.

`trees/missing_rows.py` now compares the root's histograms with the step rows', in each round that lacks 2% of a class. It takes a column's cells in which one class has a significant deficit.
If the step rows have five standard errors more of that class there than the mean of both classes' sums, the feature's residuals are set to 0 until a round is complete again.

Cells are the test AUC and recall after 33 rounds, on the table and with the method above. The slow members hold 9% of the fraud rows and 12% of the legitimate rows.

| | All present | 10% slow | The two largest leave in round 19 |
|---|---|---|---|
| Counts that do not wait | .9454; .364 | .9439; .355 | |
| Counts that wait | .9451; .360 | .9429; .336 | .9414; .348 |
| A test of three standard errors, which holds for one round | | .9436; .347 | |
| **Five standard errors, which hold until a complete round** | | .9439; .358 | .9448; .358 |
| The same, with half of the least deficit per cell | | .9440; .358 | |

A result that holds for one round failed: correlated features took the residual, which then fell below the limit. Columns that identify members had 7 to 49 standard errors, and no other column over 3.5.
Resumed from round 76 with the third row's test, the `cards-1200k` job stayed at .921, although the screen still removed the bank in every second round.
On a table with one weak signal, a bank's departure cost .03 to .08 AUC within nine rounds, and now nothing (`tests/trees/test_missing_rows.py`).

The statistic and the rounds in which it runs were [changed later](../bugs/trees/rules-learn-an-absence.md).

**Left.** The test's power follows the step rows: with 400 effective rows, a bank with 30% of a class had 3.9 standard errors. The network can still learn such a column.

The test [now marks single bins](../bugs/trees/blocked-features-exceed-the-margin.md), because blocking whole features cost `instant_scams` half of the stage's gain.
