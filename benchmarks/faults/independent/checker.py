"""Check a campaign's directory against the promises. Exit 1 on a violation.

    python -m benchmarks.faults.independent.checker RUN_DIR

It shares no code with `fedauc.simulation.checker`. The product only reads the log's files and
scores exported models for it.
"""

import json
import re
import sys
from collections import Counter
from pathlib import Path

from benchmarks.faults.independent.client_checks import check_clients
from benchmarks.faults.independent.figure_checks import check_figures
from benchmarks.faults.independent.history import History
from benchmarks.faults.independent.sum_checks import check_versions

MAX_PRINTED_COUNT = 3
RESULT_FILE = "result.json"


def check_campaign(directory: Path) -> int:
    history = History(directory)
    events = history.events
    check_versions(history)
    check_clients(history)
    if (directory / "exports").exists() and any((directory / "exports").iterdir()):
        check_figures(history)
    for event in events["erased"]:
        history.require(event.sample_count and not event.paths, "erasure", event)
    # No fault of a campaign may fail a job, or keep the cluster from finishing its work.
    for event in events["failure"]:
        history.require(False, "progress", event.detail)
    for job in history.aborted_jobs.values():
        history.require(False, "progress", job)
    history.require(events["evaluated"] and events["erased"], "progress", "the load is incomplete")

    counts = history.counts
    for kind in ("fault", "trigger"):
        counts.update(f"{kind}s: {event.name}" for event in events[kind])
    for kind in ("fault", "generation", "staged", "erasure", "finished", "retry", "promoted"):
        counts[f"events: {kind}"] = len(events[kind])
    counts["jobs that count merchants"] = sum(
        not job["plan"]["lookup_inputs"]
        for job in history.jobs.values()
        if "plan" in job and not job["evaluation"]
    )
    counts["jobs that keep their parent's network"] = sum(
        job["snapshot"]["increment_count"] > 0
        for job in history.jobs.values()
        if "snapshot" in job and not job["evaluation"]
    )
    for name, count in sorted(counts.items()):
        print(f"{count:>12,}  {name}")
    errors = Counter(re.sub(r"\d+", "N", item.detail) for item in events["error"] + events["exit"])
    for detail, count in errors.most_common():
        print(f"{count:>12,}  error: {detail[:400]}")
    for rule, details in history.violations.items():
        print(f"VIOLATION of {rule}, {len(details)} times:")
        for detail in details[:MAX_PRINTED_COUNT]:
            print(f"    {detail[:1500]}")
    violation_counts = {rule: len(details) for rule, details in history.violations.items()}
    (directory / RESULT_FILE).write_text(
        json.dumps({"counts": counts, "violations": violation_counts})
    )
    print(f"violated rules: {', '.join(violation_counts) or 'none'}")
    return int(bool(violation_counts))


if __name__ == "__main__":
    raise SystemExit(check_campaign(Path(sys.argv[1])))
