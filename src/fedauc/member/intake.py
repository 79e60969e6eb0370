"""Reads a member's files for a job, within its consent, and checks them."""

import shlex
from contextlib import suppress
from typing import NamedTuple

import msgspec

from fedauc.data.loading import encode_sample, sample_member_rows
from fedauc.data.profiling import profile_sample
from fedauc.data.rows import MemberRows, remove_copies
from fedauc.data.sources import describe_skipped_files, list_source_files
from fedauc.data.spec import FeatureSpec
from fedauc.deployment.config import ConfigError, MemberConfig
from fedauc.errors import FedaucError, escape_text
from fedauc.member.consent import Consent, load_consent, save_consent
from fedauc.member.data_checks import DataProfile, list_findings
from fedauc.member.data_history import compute_checksum, load_history, save_history
from fedauc.protocol.member_messages import (
    MAX_FINDING_COUNT,
    MAX_FINDING_LENGTH,
    DataFinding,
    DataReport,
)


class DataFaultError(FedaucError):
    """A data check keeps the member out of the job."""


class CheckedRows(NamedTuple):
    rows: MemberRows
    profile: DataProfile
    findings: list[DataFinding]  # Faults first.
    is_stale: bool  # Whether the files have a fault once most other members have new ones.

    @property
    def faults(self) -> list[DataFinding]:
        return [finding for finding in self.findings if finding.is_fault]

    def create_fault_error(self) -> DataFaultError:
        first, *others = self.faults
        name = f"{first.kind}:{first.column}" if first.column else first.kind
        cause = f"{first.text} (one of {len(others) + 1} faults)" if others else first.text
        return DataFaultError(
            f"{cause}; if the files are right, the member's owner can run "
            f"`fedauc allow DIRECTORY --finding {shlex.quote(name)}`"
        )


class DataIntake:
    def __init__(self, config: MemberConfig) -> None:
        if config.data is None:
            raise ConfigError("no data is configured; pass --data or set `data` in member.toml")
        self.source = str(config.directory / config.data)
        self._directory = config.directory
        self._min_class_rows = config.min_class_rows
        self._history = load_history(config.directory)
        self._unsaved_consent = Consent()  # Holds the pins if the directory is read-only.

    def load_rows(
        self,
        job_id: int,
        label: str,
        spec: FeatureSpec,
        row_limits: tuple[int, int],
        seed: int,
        is_new_data_expected: bool = False,
    ) -> CheckedRows:
        """Changes no state, so it may run in a thread, and for `member --check`."""
        consent = self._load_consent()
        withheld_columns = consent.check_job(label, spec)
        sampler = sample_member_rows(self.source, spec, label, row_limits, seed, withheld_columns)
        files = list_source_files(self.source)
        checksum = compute_checksum(files.paths)
        profile = DataProfile(job_id, sampler.row_counts, checksum, profile_sample(sampler, spec))
        findings = [
            msgspec.structs.replace(finding, is_fault=False)
            if consent.allows_finding(finding.kind, finding.column)
            else finding
            for finding in list_findings(profile, self._history.list_profiles_before(job_id), spec)
        ]
        is_stale = False
        if any(profile.row_counts) and (earlier_job_id := self._history.find_earlier_use(profile)):
            # A file of fraud cases may have no new case. A file of transactions changes daily.
            is_stale = not (profile.is_case_file or consent.allows_finding("unchanged", ""))
            text = f"the files are unchanged since job {earlier_job_id}"
            is_fault = is_stale and is_new_data_expected
            findings.append(DataFinding(kind="unchanged", text=text, is_fault=is_fault))
        for column in withheld_columns:
            text = f"no consent to the optional column {column!r:.200}, so it is withheld"
            findings.append(DataFinding(kind="consent", column=column, text=text))
        if files.skipped_paths:
            text = escape_text(describe_skipped_files(files.skipped_paths))[:MAX_FINDING_LENGTH]
            findings.append(DataFinding(kind="source", text=text))
        findings.sort(key=lambda finding: not finding.is_fault)
        rows = remove_copies(encode_sample(sampler, spec), self._min_class_rows)
        return CheckedRows(rows, profile, findings, is_stale)

    def register_rows(self, label: str, spec: FeatureSpec, checked: CheckedRows) -> DataReport:
        """Pin the job's columns and, unless there is a fault, compare later jobs with this one."""
        history, profile, findings = self._history, checked.profile, list(checked.findings)
        has_earlier_job = bool(history.list_profiles_before(profile.job_id))
        has_new_data = has_earlier_job and history.find_earlier_use(profile) is None
        if not checked.faults:
            history.add_profile(profile)
        consent = self._load_consent()
        try:
            if (pinned := consent.pin_job(label, spec)) != consent:
                self._unsaved_consent = pinned
                save_consent(self._directory, pinned)
                self._unsaved_consent = Consent()
            save_history(self._directory, history)
        except OSError as error:
            text = (
                f"the member cannot write to its directory ({error.strerror}), so a restart "
                "loses its pinned columns and data history"
            )
            findings.append(DataFinding(kind="source", text=text))
        return DataReport(
            job_id=profile.job_id,
            row_counts=checked.rows.row_counts,
            data_digest=history.compute_digest(profile.checksum),
            findings=findings[:MAX_FINDING_COUNT],
            has_new_data=has_new_data,
        )

    def mark_new_data_job(self, job_id: int) -> None:
        if self._history.last_new_data_job_id != job_id:
            self._history.last_new_data_job_id = job_id
            with suppress(OSError):  # `register_rows` reports it.
                save_history(self._directory, self._history)

    def _load_consent(self) -> Consent:
        consent, unsaved = load_consent(self._directory), self._unsaved_consent
        return consent.fill_pins(unsaved.label, unsaved.columns)
