"""Checks an evaluation's result against its updates, following docs/operators/evaluation.md."""

import math
from collections.abc import Collection, Iterator, Mapping

from fedauc.simulation.checker.records import Enrollment, EvaluationCommitted, JobSpec
from fedauc.simulation.checker.weights import ROUNDING_TOLERANCE


def list_evaluation_faults(
    record: EvaluationCommitted,
    spec: JobSpec,
    members: Mapping[int, Enrollment],
    active_indexes: Collection[int],
) -> Iterator[str]:
    """`members` are those of the job, by member index."""
    result, updates = record.result, {update.member_index: update for update in record.updates}
    if len(updates) < len(record.updates):
        yield "has two updates of one member"
    required = math.ceil(spec.quorum_fraction * len(active_indexes) - ROUNDING_TOLERANCE)
    if len(updates.keys() & active_indexes) < max(1, required):
        yield f"has updates of {len(updates)} members; {required} are required"
    counted = {member.name: member.row_counts for member in result.members}
    for index, member in members.items():
        declared = updates[index].row_counts if index in updates else (0, 0)
        limits = map(min, declared, member.row_ceilings or declared)
        if any(a > b for a, b in zip(counted.get(member.name, (0, 0)), limits, strict=True)):
            yield f"counts more rows of {member.name} than its update or its ceilings allow"
    totals = tuple(map(sum, zip(*counted.values(), strict=True)))
    if totals != (result.fraud_row_count, result.legitimate_row_count):
        yield f"has other row counts than its members' {totals}"
    if min(totals) < spec.min_sum_rows:
        yield f"opens a class of under {spec.min_sum_rows} rows"
    if not all(0 <= (figures.auc or 0) <= 1 for figures in (result, *result.segments.values())):
        yield "has an AUC outside 0 to 1"
