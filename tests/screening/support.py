"""A small synthetic consortium on disk, and jobs on it with hostile members."""

from collections import Counter

from fedauc.algorithms.model import ModelSettings
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import find_holdout, list_member_files, read_holdout
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.simulation.attacks.coalition import Coalition, HostileSpec
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from testing.in_process import load_consortium, run_rounds

MEMBER_COUNT = 60
SETTINGS = {
    "rounds": 16,
    "positive_batch_rows": 6000,
    "negative_batch_rows": 6000,
    "model": ModelSettings(unit_count=8, head_count=1, head_size=8),
}


class SmallConsortium:
    def __init__(self, directory, row_count=150_000):
        settings = SyntheticSettings(
            member_count=MEMBER_COUNT,
            row_count=row_count,
            fraud_rate=0.2,
            holdout_row_counts=(4000, 8000),
        )
        write_consortium(directory, settings)
        self.directory, self.names = directory, list(list_member_files(directory))
        self.spec = read_holdout(find_holdout(directory), "label", FeatureSettings()).spec
        self.data = load_consortium(directory, TrainingSettings(**SETTINGS))
        # 5% of the members: the three largest that hold both classes and at most 3% of each.
        counts = [rows.row_counts for rows in self.data.members]
        eligible = [
            i
            for i, (fraud, other) in enumerate(counts)
            if 0 < fraud < 0.006 * row_count and 0 < other < 0.024 * row_count
        ]
        self.hostile = sorted(
            eligible, key=lambda index: -min(4 * counts[index][0], counts[index][1])
        )[:3]
        self._results = {}

    def create_trainer_factory(self, attacks, start_version=0):
        specs = {self.names[index]: HostileSpec(attacks, start_version) for index in self.hostile}
        coalition = Coalition(self.directory, specs, seed=0)

        def create_trainer(plan, rows):
            if not attacks or plan.member_index not in self.hostile:
                return create_local_trainer(plan, rows, noise_seed=0)
            name = self.names[plan.member_index]
            return coalition.create_trainer(name, plan, self.spec, "label", rows, 8)

        return create_trainer

    def run_job(
        self, attacks=(), start_version=0, slow_members=(), create_trainer=None, **settings
    ):
        """Return each version's result. A job is deterministic, so equal ones run only once."""
        settings = TrainingSettings(**SETTINGS | settings)
        key = tuple(attacks), start_version, tuple(slow_members), create_trainer, settings
        if key not in self._results:
            results = run_rounds(
                self.data,
                settings,
                create_trainer=create_trainer
                or self.create_trainer_factory(attacks, start_version),
                slow_members=slow_members,
                evaluation_interval=1000,
            )
            self._results[key] = list(results)
        return self._results[key]


def count_findings(results, action, reason=None):
    """Return the count of versions with such a finding, by member index."""
    return Counter(
        finding.member_index
        for result in results
        for finding in result.snapshot.findings
        if finding.action == action and reason in (None, finding.reason)
    )


def collect_findings(results):
    findings = (finding for result in results for finding in result.snapshot.findings)
    return {(finding.member_index, finding.reason.partition(":")[0]) for finding in findings}


GOAL = 0.005
FALSE_PATTERNS = ["separate_patterns@0.15", "count_inflation"]
SHARED_NOISE = ["shared_noise", "count_inflation"]
