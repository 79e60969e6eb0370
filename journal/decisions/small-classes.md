# Members with too few rows of a class

**Problem.** A member sends no gradient of fewer than `min_class_rows` rows. On flights, the default
of 8 affects members that hold 5% of the positive and 15% of the negative rows, and each member's
rows identify it. `experiments/small_classes/options.py` holds the alternatives.

Mean final AUC; flights has five seeds without screening, and the presets three seeds at 120 rounds.

| Option | flights, 8 rows | flights, 32 rows | mixed-1000 | regional-1000 |
|---|---|---|---|---|
| No threshold | .9024 | .9024 | .9322 | .9667 |
| Withhold only the rare class | .9000 | .8506 | | |
| **Withhold both classes (kept)** | .9010 | .8944 | .9316 | .9655 |
| Add the rare class's gradient to the other's | .9021 | | .9324 | .9660 |
| Reveal only a group's sum | .9024 | .9028 | .9325 | .9663 |

- **Only the rare class** teaches the model that those members' features mean the other class. The
  bias grows quickly with the threshold.
- **Both classes** loses rows, and a little bias remains, because a member with no fraud at all
  still reports. At the default it costs about 0.001.
- **Adding the classes** meets the row count only formally. The few fraud rows have large weights and
  can dominate the sum, so it was rejected.
- **Group sums** lose nothing at any threshold. The experiment pools the rows, which gives the
  quality of pairwise masking without its cost: key agreement between members, recovery when one
  drops out, and a group that screening can only judge as a whole. That is not worth 0.001 at the
  default. It is the design to build if members need a threshold of 32 or more.
