"""Compares what members and operators were told with the committed log."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from benchmarks.faults.independent.events import hash_values
from benchmarks.faults.independent.history import History

SIGNAL_DELAY_SECONDS = 0.05


def check_clients(history: History) -> None:
    _check_observed_versions(history)
    _check_read_order(history)
    _check_receipts(history)
    _check_model_isolation(history)
    _check_submissions(history)
    _check_promotions(history)


def _list_observations(history: History) -> list:
    events = history.events["received"] + history.events["adopted"] + history.events["reported"]
    return sorted(events, key=lambda event: event.time)


def _check_observed_versions(history: History) -> None:
    first_times = {}
    for event in _list_observations(history):
        model = history.models[event.model]
        history.require(model.get_digest(event.version) == event.digest, "durability", event)
        first_times.setdefault((event.model, event.version), event.time)
        if content := getattr(event, "content", None):
            is_committed = content in model.contents[event.job_id, event.version]
            history.require(is_committed, "adopted-model", event)
    for outage in history.events["outage"]:
        for name, model in history.models.items():
            numbers = [
                number
                for number, version in enumerate(model.versions, 1)
                if outage.start_time + SIGNAL_DELAY_SECONDS < version.record["created_at"]
                and first_times.get((name, number), outage.time) < outage.time
            ]
            history.require(not numbers, "replica-majority", (name, numbers))


def _check_read_order(history: History) -> None:
    """A read, and a restarted member's first model, has every version that anyone saw before."""
    observations = _list_observations(history)
    for name in history.models:
        events = [event for event in observations if event.model == name]
        times = [event.time for event in events]
        newest = [0, *accumulate((event.version for event in events), max)]
        for event in history.events["read"]:
            if event.model == name:
                is_current = event.version >= newest[bisect_left(times, event.start_time)]
                history.require(is_current, "read-order", event)
        minimums: dict[str, int] = {}
        starts = [event for event in history.events["start"] if event.model == name]
        for event in sorted(starts + events, key=lambda event: event.time):
            if event.kind == "start":
                minimums[event.member] = newest[bisect_left(times, event.time)]
            elif event.kind == "adopted":
                history.require(event.version >= minimums[event.member], "read-order", event)
                minimums[event.member] = event.version


def _check_receipts(history: History) -> None:
    newest_bases = defaultdict(int)
    for member, job_id, base_version in history.applied:
        newest_bases[member, history.jobs[job_id]["model"]] = base_version
    for event in history.events["receipt"]:
        applied = history.applied.get((event.member, event.job_id, event.base_version))
        is_true = {
            "accepted": applied == event.digest,
            "conflict": applied and applied != event.digest and applied.hex() == event.detail,
            "superseded": newest_bases[event.member, event.model] > event.base_version,
        }.get(event.status, applied != event.digest)
        history.require(is_true, "receipt", event)
        history.counts[f"receipts: {event.status}"] += 1


def _check_model_isolation(history: History) -> None:
    members = {model.name: set(model.list_members()) for model in history.settings.list_models()}
    for event in history.events["received"] + history.events["message"]:
        job = history.jobs.get(event.job_id)
        is_announcement = getattr(event, "type", "") in ("Assignment", "HelperKey")  # No job yet.
        is_own_job = job is None or job["model"] == event.model or is_announcement
        history.require(event.member in members[event.model] and is_own_job, "isolation", event)


def _check_submissions(history: History) -> None:
    job_ids = defaultdict(list)
    for job_id, job in history.jobs.items():
        if job_id not in history.aborted_jobs:
            job_ids[job["model"], job["request_id"]].append(job_id)
    for event in history.events["submitted"]:
        is_single = job_ids[event.model, event.request_id] == [event.job_id]
        history.require(is_single or event.job_id in history.aborted_jobs, "submission", event)


def _find_promotion(promotions: list, version: int | None, start: int) -> int | None:
    return promotions.index(version, start) if version in promotions[start:] else None


def _check_promotions(history: History) -> None:
    """Each reader sees the promotions in order, and an operator sees each confirmed one."""
    for event in history.events["finished"]:
        is_promoted = event.job_id in history.promoting_job_ids
        history.require(event.is_promoted == is_promoted, "promotion", event)
    for name, model in history.models.items():
        history.counts["promotions"] += len(model.promotions) - 1
        events = [(item, item.promoted_version) for item in history.events["read"]]
        events += [(item, item.version) for item in history.events["promoted"]]
        events = [(event.time, version) for event, version in events if event.model == name]
        position = 0
        for _, version in sorted(events, key=lambda event: event[0]):
            found = _find_promotion(model.promotions, version, position)
            if history.require(found is not None, "promotion", (name, version, position)):
                position = found
        positions: dict[str, int] = defaultdict(int)
        for event in [event for event in history.events["file"] if event.model == name]:
            start = len(model.promotions) - 1 if event.is_final else positions[event.member]
            found = _find_promotion(model.promotions, event.version, start)
            if history.require(found is not None, "model-file", event) and event.version:
                positions[event.member] = found
                snapshot = model.versions[event.version - 1].record["snapshot"]
                if snapshot["weights"]:
                    content = hash_values(snapshot["weights"], snapshot["ensemble"])
                    history.require(event.content == content, "model-file", event)
