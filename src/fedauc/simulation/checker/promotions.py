"""Derives the promotions from the log, and checks operators' reads and members' model files."""

import bisect
from collections.abc import Iterable

from fedauc.simulation.checker.events import (
    ModelFileInspected,
    ModelFileWritten,
    PromotionEvent,
    PromotionObserved,
)
from fedauc.simulation.checker.records import JobSpec, ManualPromotion, Promotion, VersionCommitted
from fedauc.simulation.checker.violations import Violations

AUC_TOLERANCE, MAX_AUC_LOSS = 0.002, 0.01


class PromotionChecker:
    """Takes the log's records in order, and then the events."""

    def __init__(self, violations: Violations) -> None:
        self._violations = violations
        self._promotions = [(0, 0)]  # The log index and the version of each that took effect.
        self._weights_crc32s = {0: 0}  # By version, as are the labels.
        self._labels: dict[int, str] = {}
        self._attempt_ids: set[str] = set()
        self._unmeasured: dict[
            int, tuple[bool, int]
        ] = {}  # Each version's `promote` and submission.

    def add_manual_promotion(self, log_index: int, promotion: ManualPromotion) -> None:
        if promotion.version not in self._labels:
            detail = f"entry {log_index} promotes version {promotion.version}, which does not exist"
            self._violations.add_violation("promotion-evidence", detail)
        elif promotion.attempt_id not in self._attempt_ids:  # A retry has no effect.
            self._attempt_ids.add(promotion.attempt_id)
            self._promotions.append((log_index, promotion.version))

    def add_version(
        self,
        log_index: int,
        record: VersionCommitted,
        crc32: int,
        spec: JobSpec,
        job_start_index: int,
    ) -> None:
        """`crc32` is that of the version's `ModelSummary`."""
        self._weights_crc32s[record.version] = crc32
        self._labels[record.version] = spec.label
        promotion, (promoted_index, promoted_version) = record.promotion, self._promotions[-1]
        if spec.holdout_source == "members":  # `add_measurement` decides.
            self._unmeasured[record.version] = spec.promote, job_start_index
            return
        # An operator's promotion since the job's submission overrides the job's decision.
        if (
            promotion
            and promotion.is_promoted
            and promoted_index < job_start_index
            and promoted_version == (promotion.baseline_version or 0)
        ):
            if problem := self._find_missing_evidence(record, promotion, spec):
                detail = f"version {record.version} is promoted, but {problem}"
                self._violations.add_violation("promotion-evidence", detail)
            self._promotions.append((log_index, record.version))

    def add_measurement(
        self, log_index: int, version: int, auc: float, promotion: Promotion
    ) -> None:
        may_promote, job_start_index = self._unmeasured[version]
        promoted_index, promoted_version = self._promotions[-1]
        if promotion.is_promoted and may_promote and promoted_index < job_start_index:
            is_compared = (promotion.baseline_version or 0) == promoted_version
            if not is_compared or (
                promoted_version and auc < (promotion.baseline_auc or 2) - MAX_AUC_LOSS
            ):
                detail = (
                    f"version {version} is promoted, but does not match version {promoted_version}"
                )
                self._violations.add_violation("promotion-evidence", detail)
            self._promotions.append((log_index, version))

    def check_events(self, events: Iterable[PromotionEvent]) -> None:
        written_indexes: dict[str, int] = {}  # By member, across its restarts.
        for event in events:
            count = bisect.bisect_right(self._promotions, event.log_index, key=lambda pair: pair[0])
            log_index, version = self._promotions[count - 1]
            detail = f"{event}: entry {log_index} promoted version {version}"
            if isinstance(event, PromotionObserved):
                if event.version != version:
                    self._violations.add_violation("promotion-read", detail)
                continue
            is_equal = (event.version, event.weights_crc32) == (
                version,
                self._weights_crc32s[version],
            )
            if isinstance(event, ModelFileInspected) and not is_equal:
                self._violations.add_violation("model-file-convergence", detail)
            if isinstance(event, ModelFileWritten):
                if not is_equal or event.log_index != log_index:
                    self._violations.add_violation("model-file-origin", detail)
                if event.log_index < (previous_index := written_indexes.get(event.member, 0)):
                    detail = f"{event} follows the promotion in entry {previous_index}"
                    self._violations.add_violation("model-file-order", detail)
                written_indexes[event.member] = event.log_index

    def _find_missing_evidence(
        self, record: VersionCommitted, promotion: Promotion, spec: JobSpec
    ) -> str | None:
        if not (record.snapshot.is_final and spec.promote):
            return "it is not the last version of a job with promote=true"
        if (version := promotion.baseline_version) is None:
            return None
        if _normalize_label(self._labels[version]) != _normalize_label(spec.label):
            return f"version {version} has another label"
        if promotion.auc_difference is None:
            return f"it was not compared with version {version}"
        if not promotion.auc_difference.high >= -AUC_TOLERANCE:
            return f"its AUC is clearly below that of version {version}"
        return None


def _normalize_label(label: str) -> str:
    return "".join(filter(str.isalnum, label.casefold()))
