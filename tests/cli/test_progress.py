from types import SimpleNamespace

from fedauc.cli import progress
from fedauc.cli.job_report import summarize_member_problems
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job_report import ScreeningFinding
from fedauc.protocol.operator_messages import Job, JobStatus, Progress


def test_stalled_first_round_is_reported_without_a_terminal(monkeypatch, capsys):
    counts = {"round_count": 5, "member_count": 2, "start_version": 0, "last_version": 0}
    job = Job(
        job_id=1, request_id="", name="", objective="", start_index=1, submitted_at=0, **counts
    )
    stalled = Progress(JobStatus(job, "no quorum", ["west"]), [])
    display = progress.JobProgress()
    display.show_progress(stalled)
    assert capsys.readouterr().err == ""
    monkeypatch.setattr(progress, "FIRST_ROUND_GRACE_SECONDS", -1)
    display.show_progress(stalled)
    assert capsys.readouterr().err == "no quorum; missing: west\n"


def test_common_finding_does_not_displace_a_rare_one():
    members = [
        SimpleNamespace(
            name=str(index),
            status="participated",
            detail="",
            screening_findings=[],
            data_findings=[DataFinding(kind="scale", text=text)],
        )
        for index, text in enumerate(["common"] * 12 + ["rare\x1b"])
    ]
    assert summarize_member_problems(members, "the report") == [
        "0, 1, 2, 3, 4, 5, 6, 7, 8, 9 and 2 more: common",
        "12: rare\\x1b",
    ]


def test_each_screening_finding_is_printed_with_its_reason_and_versions():
    findings = [
        ScreeningFinding("clipped", "large", 3, 3, 1),
        ScreeningFinding("excluded", "opposed", 4, 9, 5),
    ]
    member = SimpleNamespace(
        name="west",
        status="excluded",
        detail="was excluded",
        data_findings=[],
        screening_findings=findings,
    )
    assert summarize_member_problems([member], "the report") == [
        "west was clipped in version 3: large",
        "west was excluded in 5 versions from 4 to 9: opposed",
    ]


def test_exclusion_without_a_finding_is_printed():
    member = SimpleNamespace(
        name="west",
        status="excluded",
        detail="had no weight",
        data_findings=[],
        screening_findings=[],
    )
    assert summarize_member_problems([member], "the report") == ["west had no weight"]
