"""A job that lacks rows or members fails, or names them in its report."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.coordinator.api.boosting_outcome import BoostingTracker
from fedauc.protocol.data_report import (
    MAX_FINDING_COUNT,
    MAX_FINDING_LENGTH,
    DataFinding,
    DataReport,
)
from fedauc.protocol.operator_messages import MAX_CONTROL_MESSAGE_BYTES
from fedauc.replication.contract.interface import MAX_ENTRY_BYTES
from fedauc.rounds.leader.report_collector import MAX_DELAY_SECONDS, MAX_RECORDED_MESSAGES
from fedauc.rounds.policy.member_outcomes import MemberOutcomes
from fedauc.rounds.state.compatibility import Validation
from fedauc.rounds.state.records import (
    CertificatesRevoked,
    JobAborted,
    JobStarted,
    MembersReported,
    RoundRepeated,
)
from fedauc.screening.interface import Finding
from tests.rounds.harness import System
from tests.rounds.job_steps import (
    finish_job,
    get_outcomes,
    report_data,
    set_ceilings,
    set_row_counts,
)

UNEVEN_ROW_COUNTS = [(1500, 3000)] * 3 + [(20, 40)] * 7


@pytest.mark.parametrize("has_ceilings", [True, False])
@pytest.mark.parametrize("row_counts", [(0, 0), (20, 40), (0, 4500), (7, 3000), (1500, 0)])
def test_job_fails_if_the_holders_of_most_rows_send_few_of_them(row_counts, has_ceilings):
    system = System(UNEVEN_ROW_COUNTS)
    if not has_ceilings:
        set_ceilings(system, None)
        system.start_job(rounds=1)
        system.send_updates()
    for member in system.members[:3]:
        set_row_counts(member, row_counts)
    system.start_job(rounds=1)
    system.send_updates()
    job = system.get_status().job
    assert (job.state, job.last_version) == ("failed", job.start_version)
    assert "(bank_0, bank_1, bank_2 sent far fewer" in job.reason


@pytest.mark.parametrize(
    "row_counts",
    [UNEVEN_ROW_COUNTS, [(500, 0)] * 2 + [(0, 900)] * 8, [(50, 200)] * 7 + [(0, 0)] * 3],
)
def test_equal_generous_ceilings_do_not_make_small_members_look_depleted(row_counts):
    system = System(row_counts)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)  # The first has no noise for so few rows, so it is repeated.
    for _ in range(3):
        system.send_updates()
    assert system.get_status().job.state == "finished"
    system.start_job(rounds=1)  # Its noise follows the first job's row counts.
    system.send_updates()
    assert system.get_status().job.state == "finished"


def test_job_without_a_quorum_fails_at_its_deadline_despite_a_failover():
    system = System()
    system.start_job(rounds=1)
    system.run_until_idle(5 * 3600)
    system.restart()
    for member in system.members[:3]:
        member.connect()
    system.send_updates([0, 1, 2])
    system.run_until_idle(3599)
    assert system.get_status().job.state == "running"
    assert system.coordinator.get_deadline() <= system.now + 1
    system.run_until_idle(1)
    job = system.get_status().job
    assert job.state == "failed"
    assert "round_deadline_seconds=21600; no quorum" in job.reason
    assert job.reason.endswith("missing: bank_3, bank_4, bank_5")


def test_report_names_each_members_problem_after_a_restart():
    system = System([(50, 200)] * 12)
    system.members[0].disconnect()
    system.start_job(rounds=20, quorum_fraction=0.5, quorum_weight_fraction=0.3)
    system.members[1].session.decline_job(1, "column 'a' is missing")
    set_row_counts(system.members[4], (0, 0))
    set_row_counts(system.members[6], (80, 200))
    finding = DataFinding(kind="scale", column="a", text="column 'a' is 100 times larger")
    report_data(system.members[7], findings=[finding], data_digest="ab12")
    report_data(system.members[5])
    set_row_counts(system.members[5], (0, 0))
    system.send_updates(range(3, 12))
    finish_job(system, range(4, 12))
    system.restart()

    outcomes = {int(outcome.name[5:]): outcome for outcome in get_outcomes(system)}
    assert [outcomes[index].status for index in range(8)] == [
        *("missing", "declined", "too_slow", "too_slow", "empty", "withheld"),
        *["participated"] * 2,
    ]
    assert outcomes[1].detail == "column 'a' is missing"
    assert "80 fraud rows exceed the enrolled ceiling of 50" in outcomes[6].data_findings[0].text
    assert (outcomes[7].data_findings, outcomes[7].data_digest) == ([finding], "ab12")
    assert (outcomes[7].row_counts, outcomes[7].update_count) == ((50, 200), 20)
    assert sum(outcome.class_weights[0] for outcome in outcomes.values()) == pytest.approx(1, 0.01)


@pytest.mark.parametrize(("new_data_count", "is_expected"), [(3, False), (4, True)])
def test_unchanged_files_are_a_finding_only_if_most_members_have_new_data(
    new_data_count, is_expected
):
    system = System()
    system.start_job(rounds=2)
    for member in system.members[:new_data_count]:
        report_data(member, has_new_data=True)
    report_data(system.members[5], findings=[DataFinding(kind="unchanged", text="unchanged files")])
    system.send_updates()
    assert bool(get_outcomes(system)[5].data_findings) == is_expected


def test_member_cannot_fill_the_log_with_reports():
    system = System()
    system.start_job(rounds=2 * MAX_RECORDED_MESSAGES)
    for round_index in range(2 * MAX_RECORDED_MESSAGES):
        report_data(system.members[0], data_digest=str(round_index))
        system.send_updates()
    assert len(system.list_records(MembersReported)) == MAX_RECORDED_MESSAGES


@pytest.mark.parametrize(
    "report_count", range(MAX_RECORDED_MESSAGES - 2, MAX_RECORDED_MESSAGES + 3)
)
@pytest.mark.parametrize("has_update", [False, True])
def test_newest_report_is_recorded_after_any_number_of_retries(report_count, has_update):
    system = System()
    system.start_job(rounds=3)
    member = system.members[0]
    for index in range(1, report_count + 1):
        report_data(member, data_digest=str(index))
        member.session.decline_job(1, f"attempt {index}")
        member.disconnect()  # One connection takes only MESSAGES_PER_MODEL messages.
        member.connect()
        system.run_until_idle(MAX_DELAY_SECONDS + 1)
    if has_update:
        system.send_updates()
    else:
        finish_job(system, range(1, len(system.members)))
    outcome = get_outcomes(system)[0]
    assert outcome.data_digest == str(report_count)
    assert outcome.detail == ("" if has_update else f"attempt {report_count}")


def test_reports_of_many_members_fit_the_log_entries_and_the_operator_connection():
    system = System([(5, 20)] * 600)
    system.start_job(rounds=1)
    findings = [
        DataFinding(kind="scale", text="\U0001f4b3" * MAX_FINDING_LENGTH)
    ] * MAX_FINDING_COUNT
    for member in system.members:
        report_data(member, findings=findings)
    system.run_until_idle()
    system.coordinator.abort_job(1, "cancelled", "by the test")
    system.run_until_idle()
    assert max(map(len, system.log.entries)) <= MAX_ENTRY_BYTES
    assert sum(map(len, system.log.entries)) > MAX_CONTROL_MESSAGE_BYTES
    records = system.list_records(MembersReported)
    assert [item.findings for record in records for item in record.reports.values()] == [
        findings
    ] * 600
    outcomes = get_outcomes(system)
    assert len(msgspec.msgpack.encode(outcomes)) < MAX_CONTROL_MESSAGE_BYTES
    assert all(outcome.needs_attention and outcome.data_findings for outcome in outcomes)


def test_job_that_fails_in_its_first_round_blames_only_the_members_that_did_not_answer():
    system = System()
    system.members[5].disconnect()
    system.start_job(rounds=2)
    system.send_updates([0, 1, 2])
    system.run_until_idle(6 * 3600)
    statuses = [outcome.status for outcome in get_outcomes(system)]
    assert statuses == ["pending"] * 3 + ["too_slow", "too_slow", "missing"]


def test_members_that_stop_in_a_failed_job_are_named():
    system = System()
    system.start_job(rounds=30)
    for member_indexes in (None, None, [0, 1, 2]):
        system.send_updates(member_indexes)
    system.run_until_idle(6 * 3600)
    outcomes = [(outcome.status, outcome.needs_attention) for outcome in get_outcomes(system)]
    assert outcomes == [("participated", False)] * 3 + [("stopped", True)] * 3


@pytest.mark.parametrize(
    ("selected_version", "status"), [(4, "discarded"), (7, "participated"), (0, "participated")]
)
def test_slow_member_is_named_if_the_job_keeps_weights_from_before_its_rounds(
    selected_version, status
):
    system = System()
    system.start_job(rounds=8)
    finish_job(system, range(6))
    outcomes = MemberOutcomes(system.list_records(JobStarted)[0], start_version=0)
    for record in system.list_records():
        # A selection of 0 returns to the initial weights after version 4.
        validation = Validation(
            min(record.version, selected_version if record.version > 4 else 4), 100
        )
        count = 5 if 1 < record.version < 6 else 6
        coefficients = record.snapshot.coefficients[: 8 * count]
        snapshot = replace(record.snapshot, validation=validation, coefficients=coefficients)
        outcomes.add_version(replace(record, snapshot=snapshot, updates=record.updates[:count]))
    assert [item.status for item in outcomes.list_outcomes(False)] == ["participated"] * 5 + [
        status
    ]


@pytest.mark.parametrize(("rule_count", "status"), [(0, "discarded"), (9, "participated")])
def test_job_that_keeps_the_network_alone_discards_the_boosting_rounds(rule_count, status):
    system, tracker = System(), BoostingTracker()
    system.start_job(rounds=8)
    finish_job(system, range(6))
    outcomes = MemberOutcomes(system.list_records(JobStarted)[0], start_version=0)
    for record in system.list_records():
        version, count = record.version, 5 if 1 < record.version < 5 else 6
        snapshot = replace(
            record.snapshot,
            validation=Validation(4 if version == 8 and not rule_count else version, 100),
            coefficients=record.snapshot.coefficients[: 8 * count],
            rule_count=None if version <= 4 else 9 if version < 8 else rule_count,
        )
        outcomes.add_version(replace(record, snapshot=snapshot, updates=record.updates[:count]))
        tracker.add_version(replace(record, snapshot=snapshot))
    assert [item.status for item in outcomes.list_outcomes(False)][4:] == ["participated", status]
    assert tracker.outcome.is_network_alone == ("alone" in tracker.outcome.description)
    assert tracker.outcome.is_network_alone == (not rule_count)
    assert tracker.outcome.is_network_alone == ("members' fraud" in tracker.outcome.description)


def test_status_follows_the_weights_in_the_opened_sums():
    system = System()
    system.start_job(rounds=8)
    finish_job(system, range(6))
    generator, statuses = np.random.default_rng(0), set()
    for _ in range(40):
        has_weight = generator.random((8, 6)) < generator.random(6)
        has_weight[:, 0], is_open = True, generator.random(8) < 0.7
        is_open[0] = True
        outcomes = MemberOutcomes(system.list_records(JobStarted)[0], start_version=0)
        for record, row in zip(system.list_records(), has_weight & is_open[:, None], strict=True):
            coefficients = (row / max(row.sum(), 1)).repeat(2).astype(np.float32).tobytes()
            snapshot = replace(record.snapshot, coefficients=coefficients, validation=None)
            outcomes.add_version(replace(record, snapshot=snapshot))
        for item, column in zip(outcomes.list_outcomes(False), has_weight[is_open].T, strict=True):
            assert not item.screening_findings
            assert item.status == ("participated" if column[-1] else "excluded")
            assert item.needs_attention == (not column[-1] or column.mean() < 1 / 2)
            statuses.add((item.status, item.needs_attention))
    assert len(statuses) == 3


@pytest.mark.parametrize("jump_seconds", [-1e6, 1e6])
@pytest.mark.parametrize("round_count", [0, 1])
def test_clock_jump_does_not_move_the_round_deadline(jump_seconds, round_count):
    system = System()
    system.start_job(rounds=3)
    for _ in range(round_count):
        system.send_updates()
    system.clock_offset_seconds = jump_seconds
    system.run_until_idle(6 * 3600 - 1)
    assert system.get_status().job.state == "running"
    system.run_until_idle(1)
    assert system.get_status().job.state == "failed"


def test_table_of_a_running_job_has_a_fault_only_if_most_members_report_it():
    system = System()
    system.start_job()
    finding = DataFinding(kind="scale", column="a", text="differs", direction=1, is_gross=True)
    report = DataReport(job_id=1, row_counts=(50, 200), findings=[finding])
    outcomes = MemberOutcomes(system.list_records(JobStarted)[0], start_version=0)
    for report_count, member in enumerate(system.members, 1):
        outcomes.add_reports(MembersReported(1, [], {member.name: report}, {}))
        assert bool(outcomes.list_table_findings()) == (report_count > 3)


@pytest.mark.parametrize("is_revoked_during_job", [False, True])
def test_revocation_discards_false_row_counts(is_revoked_during_job):
    system = System([(1500, 3000)] * 3 + [(50, 100)] * 7)
    set_ceilings(system, None)
    system.start_job(rounds=2)
    system.send_updates()
    if not is_revoked_during_job:
        system.send_updates()
    system.coordinator.propose_record(CertificatesRevoked([1, 2, 3]))
    system.run_until_idle()
    finish_job(system, range(3, 10))
    assert system.get_status().job.state == "finished"
    assert sorted(system.coordinator.get_model().state.usual_row_counts) == list(range(3, 10))


# The report on members whose only update is in a closed attempt.


def test_member_that_stops_after_a_closed_attempt_is_reported_as_stopped():
    system = System([(100, 300)] * 6)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)
    system.send_updates()
    system.run_until_idle(2)
    system.coordinator.abort_job(1, "cancelled", "cancelled")
    system.run_until_idle()
    outcomes = MemberOutcomes(
        system.coordinator.get_model().record_reader.read_job(system.get_status().job), 0
    )
    outcomes.add_repetition(system.list_records(RoundRepeated)[0])
    outcomes.add_abort(system.list_records(JobAborted)[0])
    assert {outcome.status for outcome in outcomes.list_outcomes(False)} == {"stopped"}


@pytest.mark.parametrize(
    ("file_counts", "rate", "declared_counts", "texts"),
    [
        ((50, 200), None, (50, 200), []),
        ((100, 400), None, (50, 200), ["fraud rows exceed", "legitimate rows exceed"]),
        ((50, 4000), 1, (50, 200), ["each legitimate row counts 0.05 times"]),
        ((50, 200), 0.01, (50, 1000), ["counts 5 times", "1,000 legitimate rows exceed"]),
        ((50, 4000), None, (50, 4000), ["set legitimate_sampling_rate"]),
        ((50, 4000), None, (50, 200), ["4,000 legitimate rows count as 200", "rows exceed"]),
    ],
)
def test_report_explains_a_weight_that_differs_from_the_files(
    file_counts, rate, declared_counts, texts
):
    system = System()
    system.start_job(rounds=1, legitimate_sampling_rate=0.05)
    set_row_counts(member := system.members[0], declared_counts)
    report = DataReport(job_id=1, row_counts=file_counts, sampling_rate=rate)
    member.session.report_data(report)
    system.send_updates()
    outcome = get_outcomes(system)[0]
    assert outcome.row_counts == file_counts
    assert len(outcome.data_findings) == len(texts)
    assert all(text in item.text for text, item in zip(texts, outcome.data_findings, strict=True))


@pytest.mark.parametrize("version", [0, 1, 2])
def test_members_whose_malformed_updates_fail_the_job_are_excluded(version):
    system = System([(50, 200)] * 8)
    system.start_job(rounds=5)
    while system.get_status().job.last_version < version:
        system.send_updates()
    for member in system.members[:3]:
        member.change_update = lambda update: replace(update, payload=b"")
    system.send_updates()
    assert system.get_status().job.state == "failed"
    outcomes = get_outcomes(system)
    assert [item.status == "excluded" for item in outcomes] == [True] * 3 + [False] * 5
    assert f"in version {version + 1}: malformed update" in outcomes[0].detail


def test_excluded_member_has_the_version_in_which_it_first_lost_weight():
    system = System()
    system.start_job(rounds=4)
    finish_job(system, range(6))
    outcomes = MemberOutcomes(system.list_records(JobStarted)[0], 0)
    for record, multiplier in zip(system.list_records(), [16, 0, 12, 0], strict=True):
        findings = [Finding(0, "excluded", "reason")] * record.snapshot.is_final
        multipliers = bytes([multiplier, 4 if record.version == 2 else 16, 16, 16, 16, 16])
        snapshot = replace(record.snapshot, multipliers=multipliers, findings=findings)
        outcomes.add_version(replace(record, snapshot=snapshot))
    excluded, recovered, *_ = outcomes.list_outcomes(False)
    spans = {x.action: (x.first_version, x.version_count) for x in excluded.screening_findings}
    assert spans == {"lowered": (2, 2), "excluded": (4, 1)}
    assert not recovered.needs_attention
