"""The operator's year. After the setup, each command that changes anything is in the runbook."""

import json
import shutil
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.faults.year.consortium import (
    MEMBER_ROW_COUNTS,
    TIMEOUT_SECONDS,
    WINDOW_FILE_COUNT,
    Consortium,
    read_blocks,
    read_json,
    run_script,
    set_day,
    wait_until,
)
from fedauc.pki.renewal import RENEWAL_PERIOD
from fedauc.rounds.state.warm_start_chain import MAX_WARM_START_COUNT
from testing.erased_rows import list_files_with_rows, list_row_samples

DAY_COUNT, RETENTION_DAYS = 380, 90
JOIN_DAY, LEAVE_DAY, REPLACEMENT_DAY = 40, 70, 100
SAMPLE_DAYS, SAMPLE_COUNT = 40, 6  # The search's time grows with both.
WARM_DAY = 190  # Memory is compared from this day on, when every cache is full.
LAST_DAY_COUNT = 45
MAX_MEMORY_GROWTH, MAX_DESCRIPTOR_GROWTH = 1.1, 1.5


def run_section(heading: str, **variables: object) -> str:
    return run_script(read_blocks("runbook.md", heading)[0], **variables)


def add_bank(consortium: Consortium, name: str) -> None:
    fraud, legitimate = (int(1.5 * WINDOW_FILE_COUNT * count) for count in MEMBER_ROW_COUNTS)
    run_section("A bank joins or grows", BANK=name, FRAUD=fraud, LEGITIMATE=legitimate)
    consortium.start_member(name)


def remove_bank(consortium: Consortium, name: str) -> None:
    run_section("A bank leaves", BANK=name)
    consortium.member_names.remove(name)
    consortium.stop_service(Path("consortium/members", name))


def replace_replica(consortium: Consortium) -> None:
    enrollment, change = read_blocks("runbook.md", "A replica is lost")
    consortium.stop_service(consortium.replica_directories[1])
    shutil.rmtree(consortium.replica_directories[1])
    run_script(enrollment, REPLICA_ID=1)
    consortium.replica_directories[1] = Path("replacement-1")
    consortium.start_replica(Path("replacement-1"))
    run_script(f"{change.strip()} --timeout {TIMEOUT_SECONDS}")


def renew_certificates(consortium: Consortium) -> None:
    """Members renew themselves. The warning of the daily commands asks for the others."""
    run_section("A certificate expires", NAME="admin", ROLE="operator")
    for replica_id, directory in enumerate(consortium.replica_directories):
        run_section("A certificate expires", NAME=replica_id, ROLE="replica")
        if (source := Path(f"consortium/replicas/{replica_id}")) != directory:
            shutil.copy(source / "certificate.pem", directory)


def wait_for_members(consortium: Consortium) -> None:
    """In a real night, each member connects, and requests or installs any renewal."""

    def is_settled() -> bool:
        due_time = time.time() + RENEWAL_PERIOD.total_seconds()
        return set(consortium.member_names) <= {
            member["name"]
            for member in read_json("members")
            if member["is_connected"]
            and (member["expires_at"] > due_time or member["renewal"] == "requested")
        }

    wait_until(is_settled, "the members' connections and renewals")


def check_erasure(consortium: Consortium, samples: dict[int, set[bytes]], day: int) -> None:
    expired = set().union(*(rows for key, rows in samples.items() if key < day - RETENTION_DAYS))
    wait_until(lambda: not list_files_with_rows(Path(), expired), "the erasure of expired tables")
    run_script(f"fedauc erase --timeout {TIMEOUT_SECONDS}")
    holders = {path.parents[1] for path in list_files_with_rows(Path(), samples[max(samples)])}
    assert holders == {*consortium.replica_directories, Path("archive")}, holders


def must_start_cold(earlier_jobs: list[dict], day: int, day_step: int) -> bool:
    """The members' noise is secret, so a job's outcome can differ between runs."""
    if not earlier_jobs:
        return False
    promoted = [job for job in earlier_jobs if job["promotion"]["is_promoted"]][-1]
    newest = earlier_jobs[-1]
    jobs_with_bank = earlier_jobs[: -(-LEAVE_DAY // day_step)]
    has_lost_member = (
        day >= LEAVE_DAY and promoted["chain_start_version"] < jobs_with_bank[-1]["last_version"]
    )
    outcome = newest["promotion"]
    is_behind = outcome["is_worse"] or (outcome["is_unchanged"] and newest["is_new_data_expected"])
    return bool(
        has_lost_member
        or (newest["parent_version"] and is_behind)
        or any(job["parent_version"] and job["excluded_members"] for job in (promoted, newest))
        or promoted["warm_start_count"] >= MAX_WARM_START_COUNT
    )


def run_year(consortium: Consortium, day_step: int) -> dict[str, object]:
    (archive_command,) = read_blocks("backup.md", "Set up the archive")
    archive_options = f"{Path('archive').absolute()} --timeout {TIMEOUT_SECONDS}"
    run_script(archive_command.replace("s3://fedauc-archive/production", archive_options))
    Path("job.toml").write_text(read_blocks("runbook.md", "Once", "toml")[0] + "rounds = 3\n")
    run_section("Once")
    for index in range(4):
        add_bank(consortium, f"bank_{index}")
    events = {
        JOIN_DAY: lambda: add_bank(consortium, "bank_4"),
        LEAVE_DAY: lambda: remove_bank(consortium, "bank_0"),
        REPLACEMENT_DAY: lambda: replace_replica(consortium),
    }
    samples: dict[int, set[bytes]] = {}  # By day: of that day's table.
    earlier_jobs: list[dict] = []
    usages, participants, renewal_days, previous_index = {}, {}, [], 0
    for day in range(0, DAY_COUNT + 1, day_step):
        date = set_day(day)
        for event_day in [key for key in events if key <= day]:
            events.pop(event_day)()
        consortium.export_tables(day, date)
        wait_for_members(consortium)
        if "expire" in run_section("Every day", DAY=date) and not renewal_days:
            renew_certificates(consortium)
            renewal_days.append(day)
        report = read_json("job report")
        participants[day] = {item["name"] for item in report["members"] if item["update_count"]}
        assert participants[day] <= set(consortium.member_names)
        causes = [item["text"] for item in report["table_findings"] if item["kind"] == "cold_start"]
        assert bool(report["job"]["parent_version"]) == (day > 0 and not causes)
        assert bool(causes) == must_start_cold(earlier_jobs, day, day_step), (day, causes)
        earlier_jobs.append(report["job"])
        if day == 0:
            run_script("fedauc export --version 1 --output first.safetensors")
        if day >= max(samples, default=-SAMPLE_DAYS) + SAMPLE_DAYS:
            leader_id = read_json("history")[-1]["leader"]  # It has the whole job.
            log_directory = consortium.replica_directories[leader_id] / "log"
            rows = list_row_samples(log_directory, first_index=previous_index + 1)
            samples[day] = set(sorted(rows)[:SAMPLE_COUNT])
        previous_index = report["job"]["last_index"]
        usages[day] = consortium.measure_processes()

    jobs = read_json("job list")
    assert [job["state"] for job in jobs] == ["finished"] * len(usages)
    # The first certificates have expired, so each participant has a renewed one.
    late_participants = (names for key, names in participants.items() if key > 365)
    assert set().union(*late_participants) == set(consortium.member_names)
    assert len(renewal_days) == 1 and 335 <= renewal_days[0] < 365, renewal_days
    wait_until(lambda: "expire" not in run_script("fedauc status"), "the end of the warnings")
    check_erasure(consortium, samples, day)
    for directory in consortium.replica_directories:
        run_script(f"fedauc verify {directory}")
    run_script("fedauc export --version 1 --output last.safetensors")
    assert Path("first.safetensors").read_bytes() == Path("last.safetensors").read_bytes()

    warm_usages = [usage for key, usage in usages.items() if key <= WARM_DAY]
    first = {name: max(item[name] for item in warm_usages) for name in usages[0]}
    # A leak raises the lowest value too, unlike the garbage of one job.
    last_usages = [usage for key, usage in usages.items() if key > DAY_COUNT - LAST_DAY_COUNT]
    last = {name: min(item[name] for item in last_usages) for name in first}
    for name, value in last.items():
        factor = MAX_MEMORY_GROWTH if name.endswith("megabytes") else MAX_DESCRIPTOR_GROWTH
        assert value <= factor * first[name], (name, [usage[name] for usage in usages.values()])
    starts = range(DAY_COUNT % LAST_DAY_COUNT + 1, DAY_COUNT, LAST_DAY_COUNT)
    periods = [range(start, start + LAST_DAY_COUNT) for start in starts]
    return {
        "job_count": len(jobs),
        "promotion_count": sum(job["promotion"]["is_promoted"] for job in jobs),
        "renewal_day": renewal_days[0],
        f"peak_until_day_{WARM_DAY}": first,
        f"minimum_of_each_{LAST_DAY_COUNT}_days": {
            name: [
                min(usage[name] for key, usage in usages.items() if key in days) for days in periods
            ]
            for name in first
        },
        "last_day": usages[day],
    }


if __name__ == "__main__":
    with ExitStack() as stack:
        print(json.dumps(run_year(Consortium(stack), int(sys.argv[1]))))
