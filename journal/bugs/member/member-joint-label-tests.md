# Bad labels in other partitions left a valid one out

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** an independent model tester. With 24 unrepaired partitions of offset labels, a new valid one had the same
fault. All-zero labels had that effect too.

**Cause.** Every changed partition got the result of the joint test, and left-out ones counted as changed in every job.

**Fix.** Known faults leave the joint tests. A partition whose own labels are more likely valid than random is exempt
from a joint `label_signal` fault. A joint `label_rate` fault needs a fall to a fifth in the partition itself. While a
`label_signal` fault is unrepaired, a new partition's warning of 4 standard errors is a fault.

**Test.** `test_partitions_with_wrong_labels_leave_a_valid_one_in`.

**Cost.** A further bad partition with too few fraud rows for a warning is used. Not measured.
