"""Checks a recorded history against the system's promises, for each named model.

The checker judges only what clients sent and received, and the committed records. It shares no
code with the coordinator, so one bug cannot both cause a violation and hide it. Log entries and
payloads are read once and not kept; memory grows by about 400 bytes per update.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate

import msgspec
import numpy as np

from fedauc.simulation.checker.clients import ClientHistory, UpdateKey
from fedauc.simulation.checker.events import Event, MajorityLost
from fedauc.simulation.checker.jobs import JobTable
from fedauc.simulation.checker.log import LogChecker, PayloadReader
from fedauc.simulation.checker.records import MembershipRecord, decode_record
from fedauc.simulation.checker.violations import Violations


def check_history(
    events: Iterable[Event],
    entries: Iterable[bytes],
    read_payload: PayloadReader | None = None,
    clock_error_seconds: float = 0.0,
) -> list[str]:
    """Return the violations, each as `rule: detail`.

    `entries` holds every committed log entry from index 1, read after the last event. With
    `read_payload`, each version is recomputed from the logged payloads. `clock_error_seconds`
    bounds the difference between the clocks of any two recording processes.
    """
    violations, outages = Violations(), []
    histories: defaultdict[str, ClientHistory] = defaultdict(lambda: ClientHistory(violations))
    for event in events:
        if isinstance(event, MajorityLost):
            outages.append(event)
        else:
            histories[event.model].add_event(event)
    for name, log in _check_log(entries, histories, read_payload, violations).items():
        clients = histories[name]
        _check_reported_versions(clients, log, violations)
        log.increments.check_deliveries(clients.deliveries.values())
        log.promotions.check_events(clients.promotion_events)
        _check_receipts(clients, violations)
        _check_first_reads(clients, clock_error_seconds, violations)
        _check_outages(outages, clients, log, clock_error_seconds, violations)
        if outsiders := set(filter(log.is_outsider, clients.informed_members)):
            detail = f"{min(outsiders)} received a version of {name!r}, which it has not joined"
            violations.add_violation("model-isolation", detail)
    return violations.list_messages()


def _check_log(
    entries: Iterable[bytes],
    histories: defaultdict[str, ClientHistory],
    read_payload: PayloadReader | None,
    violations: Violations,
) -> dict[str, LogChecker]:
    """Return the checker of each model that has a record or an event."""
    logs: dict[str, LogChecker] = {}
    jobs, membership_records = JobTable(), list[MembershipRecord]()

    def get_log(name: str) -> LogChecker:
        if name not in logs:
            logs[name] = LogChecker(name, histories[name], read_payload, violations)
            for record in membership_records:
                logs[name].check_record(0, record, b"", {})
        return logs[name]

    for index, entry in enumerate(entries, 1):
        try:
            record = decode_record(entry) if entry else None
        except msgspec.DecodeError as error:
            violations.add_violation("record-format", f"entry {index}: {error}")
            continue
        if isinstance(record, MembershipRecord):
            membership_records.append(record)
            for log in logs.values():
                log.check_record(index, record, entry, {})
        elif record and (name := jobs.route_record(index, record)) is not None:
            get_log(name).check_record(index, record, entry, jobs.submit_indexes)
    return {name: get_log(name) for name in list(histories)}


def _check_reported_versions(
    clients: ClientHistory, log: LogChecker, violations: Violations
) -> None:
    for key, event in clients.models.items():
        if key not in log.models or log.job_orders[key[0]] != (event.job_order or key[0]):
            violations.add_violation("durability", f"the log does not hold {event}")
    for observed in clients.observations:
        version = log.versions.get(observed.version)
        reported = observed.job_id, observed.digest, observed.holdout_auc
        if version is None or (version.job_id, version.digest, version.holdout_auc) != reported:
            violations.add_violation("durability", f"the log does not hold {observed}")


def _check_receipts(clients: ClientHistory, violations: Violations) -> None:
    for name, member in clients.members.items():
        logged_ids = {key[:2] for key, update in member.updates.items() if update.is_logged}
        # A replay of an evaluation's update is recognized until the member's next evaluation.
        evaluated_ids = sorted(key[0] for key, item in member.updates.items() if item.is_evaluated)
        for key, update in member.updates.items():
            if update.is_logged and update.is_superseded_early:
                detail = f"{name} was answered 'superseded' for {key}, one of its last two updates"
                violations.add_violation("receipt", detail)
            is_forgotten = update.is_evaluated and key[0] in evaluated_ids[:-1]
            for status in update.statuses[: 1 if is_forgotten else None]:
                if not _is_status_true(status, key, update.is_logged, logged_ids):
                    outcome = "lists" if update.is_logged else "does not list"
                    violations.add_violation(
                        "receipt", f"{name} was answered {status!r} for {key}; the log {outcome} it"
                    )


def _is_status_true(
    status: str, key: UpdateKey, is_logged: bool, logged_ids: set[tuple[int, int]]
) -> bool:
    match status:
        case "accepted":
            return is_logged
        case "conflict":
            return not is_logged and key[:2] in logged_ids
        case "superseded":
            # It answers a replay too, whose first copy may have been applied before the newer ID.
            return any(base_version > key[1] for _, base_version in logged_ids)
        case _:
            return not is_logged


def _check_first_reads(
    clients: ClientHistory, clock_error_seconds: float, violations: Violations
) -> None:
    """A member's first model is no older than any version reported before the member started."""
    reports = sorted((time, version) for version, time in clients.compute_report_times().items())
    times = np.array([time for time, _ in reports])
    newest_versions = list(accumulate((version for _, version in reports), max, initial=0))
    for start_time, event in clients.first_reads:
        newest = newest_versions[int(np.searchsorted(times, start_time - clock_error_seconds))]
        if event.version < newest:
            detail = f"version {newest} was reported before the member started at {start_time}"
            violations.add_violation("linearizable-read", f"{event}: {detail}")


def _check_outages(
    outages: list[MajorityLost],
    clients: ClientHistory,
    log: LogChecker,
    clock_error_seconds: float,
    violations: Violations,
) -> None:
    """Nothing is both sent to and confirmed by a replica while it has no majority."""
    if not outages:
        return
    report_times = clients.compute_report_times()
    spans = defaultdict(list)  # By replica: (send time, confirmation time, version or -1).
    for number, version in log.versions.items():
        spans[version.leader].append(
            (version.last_send_time, report_times.get(number, math.inf), number)
        )
    for member in clients.members.values():
        for update in member.updates.values():
            spans[update.accept_replica].append((update.first_send_time, update.accept_time, -1))
    for replica_id, rows in spans.items():
        send_times, confirmation_times, numbers = np.array(rows).T
        for outage in (outage for outage in outages if replica_id in outage.replicas):
            is_inside = (send_times > outage.time + clock_error_seconds) & (
                confirmation_times < outage.end_time - clock_error_seconds
            )
            for number in numbers[is_inside]:
                action = f"committed version {number:.0f}" if number > 0 else "accepted an update"
                violations.add_violation(
                    "replica-majority", f"replica {replica_id} {action} in {outage}"
                )
