"""Compares a job's newest boosting version with the network's last version, for its report."""

from fedauc.algorithms.metrics import Metrics
from fedauc.protocol.job_report import BoostingOutcome
from fedauc.rounds.state.records import VersionCommitted


class BoostingTracker:
    """Receives a job's versions in order."""

    def __init__(self) -> None:
        self.outcome: BoostingOutcome | None = None
        self._network: tuple[int, Metrics] | None = None

    def add_version(self, record: VersionCommitted) -> None:
        if (rule_count := record.snapshot.rule_count) is None:
            self._network = record.version, record.metrics
            return
        # A warm start can keep its parent's network. Its first version then has no new rule.
        self._network = self._network or (record.version - 1, record.metrics)
        (version, network), metrics = self._network, record.metrics
        recalls = network.recall_at_0_1_percent, metrics.recall_at_0_1_percent
        is_network_alone = record.snapshot.is_final and not rule_count
        rounds = f"Boosting ran in versions {version + 1} to {record.version}"
        description = (
            f"{rounds}, and the job kept the network alone, because rules did not validate better, "
            "or cost the members' fraud rows more AUC than the validation rows gained."
            if is_network_alone
            else f"{rounds}, and the model has {rule_count:,} rules. They changed the held-out AUC "
            f"from {network.auc:.4f} to {metrics.auc:.4f}, and the recall at 0.1% false positives "
            f"from {recalls[0]:.3f} to {recalls[1]:.3f}."
        )
        self.outcome = BoostingOutcome(
            network_version=version,
            round_count=record.version - version,
            rule_count=rule_count,
            auc_gain=metrics.auc - network.auc,
            recall_gain=recalls[1] - recalls[0],
            is_network_alone=is_network_alone,
            description=description,
        )
