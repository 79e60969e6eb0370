"""The boundary between the round state machine and the learning code.

    Trainer.start_round            leader    the base version -> curvature
    Trainer.prepare_round          leader    curvature, reference gradients -> screening vectors
    LocalTrainer.compute_update    member    broadcast -> update, which its session masks
    Trainer.plan_sum               leader    summaries -> the sum's terms, a screening request
    Engine.screen_products         screener  request, products -> multipliers
    Trainer.apply_step             leader    the opened sum -> weights
    Evaluator.score_holdout        worker    weights -> held-out scores
    Trainer.finish_round           leader    the learning state of the new version

Only the `Evaluator` and `Engine.compute_metrics` see report labels. A member is identified by
its roster index. Wherever a value is given per class, fraud (positive) comes first.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics
from fedauc.errors import FedaucError
from fedauc.masking.codec import Aggregate
from fedauc.masking.plan import SumPlan
from fedauc.masking.quantization import Vectors
from fedauc.masking.summaries import Summaries
from fedauc.screening.admission import balance_all_rows, list_usual_rows
from fedauc.screening.interface import Finding, LevelRatios
from fedauc.training.contract.imputation import OptionalInputs
from fedauc.training.contract.increments import Increments
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.contract.settings import TrainingSettings
from fedauc.trees.columns import FeatureInputs


class TrainingError(FedaucError):
    """The round cannot produce a valid version, so the job fails with this message."""


class TrainingPlan(msgspec.Struct, frozen=True, dict=True):
    """Everything about training that is fixed when a job starts."""

    settings: TrainingSettings
    input_width: int
    start_version: int  # The newest committed version at job start; the first updates' base.
    row_ceilings: list[tuple[int, int] | None]  # By member index; None if none were enrolled.
    probe_rows: bytes  # float32 [row_count, input_width]: unlabelled reference rows.
    continuous_inputs: tuple[int, ...] = ()  # See `list_continuous_inputs`.
    lookup_inputs: tuple[tuple[int, int], ...] = ()  # See `FeatureSpec.list_lookup_inputs`.
    # By member index, as last declared in an earlier job.
    previous_row_counts: dict[int, tuple[int, int]] = {}
    optional_inputs: tuple[OptionalInputs, ...] = ()
    feature_inputs: tuple[FeatureInputs, ...] = ()  # The features that rules may read.
    trained_job_ids: list[int] | None = None  # By member index; see `MemberPlan.trained_job_id`.
    secret: bytes = b""  # No member learns it.
    # Those of a warm start's parent. The leader adds them from the log, so no record has them.
    parent_ensemble: bytes = b""
    parent_level_edges: bytes = b""

    @cached_property  # Summing for each member's plan would take quadratic time.
    def ceiling_totals(self) -> tuple[int, int]:
        enrolled = list(filter(None, self.row_ceilings))
        return sum(pair[0] for pair in enrolled), sum(pair[1] for pair in enrolled)

    @cached_property
    def sample_totals(self) -> list[float]:
        """Samples are shares of these, so one member's full export shrinks no other's sample."""
        totals = balance_all_rows(list_usual_rows(self.row_ceilings, {})).sum(axis=0)
        return list(map(float, totals))


class MemberPlan(msgspec.Struct, frozen=True):
    """The part of a `TrainingPlan` that one member receives."""

    settings: TrainingSettings
    input_width: int
    member_index: int
    member_count: int
    row_limits: tuple[int, int]  # The most rows of each class that the job can use.
    continuous_inputs: tuple[int, ...] = ()
    lookup_inputs: tuple[tuple[int, int], ...] = ()  # See `FeatureSpec.list_lookup_inputs`.
    row_ceilings: tuple[int, int] | None = None
    # Set in an evaluation: the last job in which the member may have trained the version, or 0.
    trained_job_id: int | None = None
    excess_share: float = 0.0  # By which its larger share of the ceilings exceeds an equal share.
    rotation_key: bytes | None = None  # Decrypts this member's bit of `Rotation.exempt_bits`.

    @property
    def first_kind(self) -> str:
        """The kind of round for which the member loads its rows."""
        return "network" if self.trained_job_id is None else "evaluation"


class Validation(msgspec.Struct, frozen=True, kw_only=True):
    """What the validation rows say about one version."""

    auc: float  # After this round's step.
    # The version whose weights the job would end with; 0 for those that it started from.
    selected_version: int
    is_step_rejected: bool  # If True, the version keeps its parent's weights.
    reference_positive_count: int


class Snapshot(msgspec.Struct, frozen=True, kw_only=True):
    """The learning state of one version. Followers store it without interpreting it."""

    # float32, of the full network: 0 outside the working set. It is empty in a boosting version
    # other than the job's last, whose model is the sum of its increments.
    weights: bytes = b""
    broadcast: bytes = b""  # What members need for the next update.
    gradient_norms: tuple[float, float]  # The next aggregate's expected norms; they set its scale.
    gradient_length: int = 0  # Of the next round's updates. Earlier releases did not record it.
    state: bytes = b""  # An encoded `TrainerState`: the optimizer, dual variables and screening.
    pool_entries: bytes = b""  # The score pool entries that this version added.
    pool_versions: list[int] = []  # The versions whose `pool_entries` form this version's pool.
    pool_size: int = 0
    pool_mean_age: float = 0.0  # In versions.
    coefficients: bytes = b""  # float32 [update_count, 2]: each update's weights in `aggregate`.
    aggregate: bytes = b""  # float32 [2, the parent's gradient_length]: the weighted class sums.
    findings: list[Finding] = []
    is_final: bool = False  # True for the last version of the job.
    is_waiting_round: bool = False  # Whether the next round waits for slow members.
    sum_subject: str = ""  # Set if no two openings of the next sum may differ; see `SumAnnounced`.
    multipliers: bytes = b""  # uint8 [update_count]: screening's weight of each update, in 16ths.
    validation: Validation | None = None  # None if the job has too few validation rows.
    suspects: list[int] = []  # The indexes of the members that this version made suspects.
    skipped_members: list[int] = []  # Those that reported, but had no term that was due.
    is_repeated: bool = False  # If True, it replaces its parent's snapshot, and is no new version.
    ensemble: bytes = b""  # Only in a job's last version. Empty for the network alone.
    level_edges: bytes = b""  # The `LevelEdges` of `ensemble`, which a warm start needs.
    # From the network's last version on, each version but the job's last adds one `Increment`.
    increment_count: int = 0
    increments: Increments = ()  # The newest ones; see `select_stored_increments`.
    rule_count: int | None = None  # Of the whole model. None in the network stage.
    has_uncovered_majority: bool = False  # See `Decision`.


class BaseVersion(NamedTuple):
    """The learning state from which a `Trainer` continues."""

    version: int
    snapshot: Snapshot
    pool: Mapping[int, bytes]  # The `pool_entries` of each of `snapshot.pool_versions`.
    increments: Increments = ()  # All of the version's.


class LocalTrainer(Protocol):
    def compute_update(self, broadcast: bytes, base_version: int) -> LocalUpdate:
        """Return the update for the model in `broadcast`."""


class OpenedSum(NamedTuple):
    aggregate: Aggregate
    summaries: Summaries  # With the scores of the groups.
    screening_reply: bytes


class PreparedVectors(Protocol):
    @property
    def vectors(self) -> Vectors: ...

    @property
    def weight_factors(self) -> NDArray[np.int64]:
        """[member_count, 2]. A member may omit a term whose factor is 0; see rotation.py."""


class ScreeningPlan(Protocol):
    @property
    def plan(self) -> SumPlan: ...

    @property
    def screening_request(self) -> bytes:
        """The input of `Engine.screen_products`."""


class ProposedModel(Protocol):
    @property
    def weights(self) -> bytes: ...

    @property
    def increments(self) -> Increments:
        """If there are any, they are the whole model."""


class Trainer(Protocol):
    """Computes one version per sequence of the phases below, and holds their values meanwhile.

    `generator` must be secret. A subclass may inherit the first two methods.
    """

    def create_reference_tasks(self, max_task_count: int) -> list[bytes]:
        """Return the inputs of the function from `Engine.create_reference_runner`."""
        return []

    def create_candidate_request(self, worker_count: int) -> bytes:
        """Unless the result is empty, `start_round` takes every worker's answer."""
        return b""

    def start_round(self, candidate_results: Sequence[bytes] = ()) -> None:
        """Do the work that needs neither an update nor a reference gradient."""

    def prepare_round(
        self, generator: np.random.Generator, reference_results: Sequence[bytes] = ()
    ) -> PreparedVectors:
        """Create the screening vectors. Run the reference tasks unless they have results."""

    def prepare_step(self) -> None:
        """Do the part of the step that needs no sum. It may run beside `plan_sum`."""

    def plan_sum(
        self,
        summaries: Summaries,
        key_indexes: NDArray[np.int64],
        has_screener: bool,
        generator: np.random.Generator,
    ) -> ScreeningPlan:
        """Return the sum's plan, and the request for `Engine.screen_products`."""

    def apply_step(self, opened: OpenedSum) -> ProposedModel:
        """Apply the optimizer. The weights are finite, but `Snapshot.weights` may still differ."""

    def finish_round(self) -> tuple[Snapshot, "Trainer"]:
        """Validate the step and update the pool and the tables while the weights are evaluated.

        Also return the trainer of the next round, which is another one if a stage has ended.
        """


class Evaluator(Protocol):
    def score_holdout(self, weights: bytes) -> bytes:
        """Return this held-out shard's input to `Engine.compute_metrics`."""

    def score_increments(self, increments: Increments, increment_count: int) -> bytes:
        """The same for a boosted model. It must have had the increments before `increments`."""


class Engine(Protocol):
    """Creates the roles above. `fedauc.training.engine.TrainingEngine` is the implementation."""

    def create_initial_snapshot(
        self, plan: TrainingPlan, weights: bytes | None, chunks: Iterable[bytes] = ()
    ) -> Snapshot:
        """Return the state before the first round; `weights` is given for a warm start."""

    def create_trainer(
        self,
        plan: TrainingPlan,
        version: int,
        snapshot: Snapshot,
        pool: Mapping[int, bytes],
        chunks: Iterable[bytes] = (),
        increments: Increments = (),
    ) -> Trainer:
        """Resume exactly at `version`. `pool` maps `pool_versions` to their `pool_entries`.

        `chunks` are the job's held-out chunks in order. Those of the report are not consumed.
        `increments` are all of the version's.
        """

    def screen_products(
        self,
        request: bytes,
        products: NDArray[np.float64],
        compute_level_ratios: LevelRatios | None = None,
    ) -> tuple[NDArray[np.float64], bytes]:
        """Return each update's multiplier, and `OpenedSum.screening_reply`."""

    def create_evaluator(self, plan: TrainingPlan, chunks: Sequence[bytes]) -> Evaluator:
        """Load one shard of the held-out table. `chunks` may be empty."""

    def create_candidate_scorer(
        self, plan: TrainingPlan, chunks: Sequence[bytes]
    ) -> Callable[[bytes], bytes]:
        """Return the function from `Trainer.create_candidate_request` to one shard's result."""

    def create_reference_runner(self, plan: TrainingPlan) -> Callable[[bytes], bytes]:
        """Return the function from one of `Trainer.create_reference_tasks` to its result."""

    def compute_metrics(
        self, shard_scores: Sequence[bytes], keeps_alert_threshold: bool = False
    ) -> Metrics: ...

    def create_member_plan(self, plan: TrainingPlan, member_index: int) -> MemberPlan: ...
