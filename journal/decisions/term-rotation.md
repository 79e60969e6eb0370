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

**Method.** Jobs ran in process on the production engine, with and without the rotation, and were scored on a sample of the test table.
*Regional* has 1,000 members, whose columns identify them, and is scored on its report rows: 60,000 fraud rows, or 600,000 in *large regional*.
Recall is at 0.1% false positives. *Mean recall* averages 0.05% to 0.2%, and varies less. Two runs of one design differ by about .0003 AUC on
`card_window`, .0008 on large regional and .002 on `instant_scams`.

## The design

| Question | Choice | Rejected |
|---|---|---|
| What makes a term small | Its enrolled ceiling, against limits that a stage's first round fixes | Declared rows: a member would declare few in its due round, and many in the others. A list of small terms would tell members each other's sizes |
| The period | 3, so that naming takes at most two more rounds than the usual three | 4 saves an eighth more, and needs six rounds |
| The slots | Fixed, by member index | Random ones: over many rounds, a regression would separate their members |
| Members of 0.5.0 | They never announce the payload format, so they stay exempt | Rotating them too: their batches do not grow, so the limit on a row's weight would halve their weight. Crediting each omitted round: the only upgraded member would be alone in its slot |
| A suspect | It is exempt from its first evidence on, and until its due round | Ending the exemption at once gives the weights 3, 1, 0, and so a third more. Without an exemption, naming takes nine rounds |
| A due term is missing | The update is malformed | Accepting it would hide missing rows from the quorum and from the comparison with the step rows |
| The helper's key | It keeps an omitted term's kind | A new key per change would add a round trip between replicas to every round |

Three other parts took a member without terms for an absent or excluded one: the schedule, the list of slow members, and the job report.
Each version now lists such members. Screening leaves their penalties unchanged.

## How much the network stage can rotate

I first rotated a tenth of each class. That halved the terms, and cost nothing on `card_window`. **I expected unbiased weights and equally many rows
to make it free everywhere, and was wrong.** The slots differ as their members do, and that is noise in every step. On large regional, the damping
doubled, and round 20 had the AUC of round 14. Freezing the damping did not help.

Cells are the network stage's change against no rotation, by seed. These seeds selected the shares.

| Rotated share of fraud; legitimate | Large regional: AUC | Its mean recall | Terms in a prompt round, of 571; 1,633 |
|---|---|---|---|
| 10%; 10% | -.0016, -.0009, -.0019 | -.018, -.021, -.018 | 300; 790 |
| 1%; 10% | -.0015, +.0003 | -.012, -.005 | |
| The same, with frozen damping | -.0015, -.0006 | -.014, -.001 | |
| **1%; 5%** | +.0004, -.0007, +.0004 | -.008, -.005, -.006 | 345; 980 |
| 1%; none | -.0005, +.0006 | +.007, -.007 | |

With 10% of each class, `card_window` had -.0006, +.0002, +.0014 and -.0009 with 300 members, and -.0002 and +.0003 with 1,000. Regional had a mean of -.0003
over 11 seeds, and whole jobs lost .0002, .0003 and .0007. `instant_scams` had -.0064 and +.0003, and with the chosen shares -.0002, +.0006 and -.0017.

## Rule rounds

A rule round's vector already covers all rows, so a threefold weight is a threefold signal of each row. These runs share one network, and have 47 rule rounds.

| Design | Terms, of 1,633 | 1,000 members: AUC; recall | 300 members |
|---|---|---|---|
| No rotation | 1,633 | .9499; .409 | |
| Both classes at three times the weight, and the noise | 790 | .9486; .398 | |
| The same with the usual noise, which hides rows less | 790 | .9494; .406 | |
| Three times the noise alone | 1,633 | .9492; .397 | |
| *Other seeds, with the mean recall:* no rotation | 1,633 | .9498, .9495, .9496; .410, .411, .411 | .9475, .9475; .422, .422 |
| Three times the weight, with coefficients clipped at the usual limit: 1% and 10% | 830 | .9495, .9496; .408, .408 | .9468, .9471; .419, .416 |
| The same for terms of under 0.017% | 970 | .9494, .9495, .9493; .408, .409, .409 | |
| The same for 1% of the fraud class alone | 1,320 | .9496; .410 | .9474, .9476; .422, .421 |

The first of these lost .0012 AUC and .017 recall over a whole job (`experiments/term_rotation_in_rule_rounds.patch`). Every design that rotates legitimate terms
lost at least .002 recall, and the recall reaches the target last. So **rule rounds rotate only fraud terms, at their usual weight.** A rule also needs
its rows in two consecutive rounds, which a rotated term never has. So those terms have ceilings under 96 rows, and about 0.3% of the class together.
Their rows have their whole weight in the network, and a third of it in the rules.

The noise alone costs .012 recall when it is tripled, so less noise would probably gain recall.

## Results

| Vectors in a prompt round of `card_window` | Network | Rules |
|---|---|---|
| 300 members, of 571 | 345: 40% fewer | 444: 22% fewer |
| 1,000 members, of 1,633 | 980: 40% fewer | 1,375: 16% fewer |

By count, that saves 0.21 s and 0.60 s per network round on two links of 1 Gbit/s, and 0.03 s and 0.07 s per rule round. **The time was not measured.**
The aim was half of the bytes with 1,000 members and a third less with 300. Only the network rounds of 300 members meet it.

These seeds selected nothing. Cells are without / with the rotation, for one run each.

| Job | AUC | Mean recall |
|---|---|---|
| `card_window`, whole job | .9478 / .9482 | .429 / .431 |
| With 1,000 members | .9502 / .9501 | .414 / .414 |
| Large regional, whole job | .9780 / **.9772** | .541 / .538 |
| Its network stage, in four seeds | -.0018, -.0001, -.0012, +.0003 | -.005, .000, -.008, +.004 |

So **large regional probably still loses about .0005 AUC.** Its members differ far more than those of the window tables.

| Network stage under attack | Hostile set | AUC | Named |
|---|---|---|---|
| `shared_noise@0.12` | 30% of the fraud rows, of 300 members | .9263 / .9301 | 11 in round 26 / 5 from round 22 |
| `input_injection@1` | 30% of the legitimate rows | .9282 / **.9253** | None |
| `spread_injection@2` | The 50 largest members of one slot, of 1,000 | .9367 / .9368 | None |
| `shared_noise@0.12`, with 10% rotated | The same | .9361 / .9362 | None |
| `input_injection@1`, with 10% rotated | The same | .9354 / .9354 | None |
| `score_extreme`, from version 4 | 50 random members | .9345 / .9367 | All in round 7 / in rounds 7 to 9 |

The first five also inflate their counts. Honest networks have about .933 with 300 members, and .937 with 1,000. No attack ran against the rule rounds' rotation, which
only lowers weights. With 10% rotated, honest members needed four more rounds to regain their weight in one run of `score_extreme`.

A cluster with 194 members of this release and six of 0.5.0 finished a job with both stages. All 200 had an update in every version.

**Costs.** Members first learned which indexes are exempt, until [the bits were encrypted](../bugs/training/exempt-members-were-public.md). A member's weight can exceed its ceiling in one
round, but not on average over three. The helper still expands the masks of omitted terms.

## What stands in the way

- Slots need members that resemble each other. The leader could choose the shares by how much consecutive sums differ, but it has no measure of that without the rotation.
- The legitimate terms of rule rounds need fewer bytes per term, and not fewer terms. [Narrower rings](uniform-masks.md) have failed so far.
- The first round and the waiting rounds have all terms, which is a quarter of a short network stage.
