"""Compare the working set with the dense model in process, with screening. Prints JSON lines.

    OPENBLAS_NUM_THREADS=1 python -m experiments.wide_tables.compare DATA_DIR [--cases NAME...]

All roles share one model object here. On a cluster, the broadcast would carry its terms.
"""

import argparse
import json
import multiprocessing
import time
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

from benchmarks.quality.attack_cells import select_hostile_members
from experiments.wide_tables.working_set import (
    LayoutChange,
    SelectionSettings,
    TermSelector,
    WorkingSetNetwork,
)
from fedauc.algorithms.factory import create_model
from fedauc.algorithms.gauss_newton import GaussNewton, _decode_memory
from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.optimizer import OptimizerState
from fedauc.data.encoding.rows import MemberRows
from fedauc.screening.leader import UNCOVERED_SCALE
from fedauc.simulation.attacks.coalition import Coalition, HostileSpec
from fedauc.training.contract.interface import LocalTrainer, MemberPlan, TrainingPlan
from fedauc.training.contract.settings import DEFAULT_ROUND_LIMIT, TrainingSettings
from fedauc.training.leader.reference import decode_coordinator_rows
from fedauc.training.leader.trainer import RoundTrainer
from fedauc.training.local import DEFAULT_MIN_CLASS_ROWS, create_local_trainer
from fedauc.training.open_round import OpenRound
from testing.hostile_members import LoadedHonestSample
from testing.in_process import Consortium, load_consortium, run_rounds

CASES = {
    "today": SelectionSettings(max_dense_term_count=2**31),
    "working-set": SelectionSettings(),
    "forced": SelectionSettings(max_dense_term_count=0),
    "no-rotation": SelectionSettings(min_candidate_count=0),
    "no-retention": SelectionSettings(retention_norm=np.inf),
    "no-pairs": SelectionSettings(max_pair_input_count=0),
    "no-additive-factor": SelectionSettings(additive_factor=1),
    "whole-inputs": SelectionSettings(basis_factor=1),
    "no-inheritance": SelectionSettings(basis_factor=0),
    "dense-start": SelectionSettings(initial_term_count=2**31),
}
TIMED_METHODS = "prepare_round", "apply_step", "create_snapshot"


class WorkingSetTrainer(RoundTrainer):
    """Changes the terms before validation, so that a harmful removal is rejected with its step."""

    def __init__(
        self, network: WorkingSetNetwork, selector: TermSelector, plan: TrainingPlan, *rest: Any
    ) -> None:
        super().__init__(plan, *rest)
        self._network, self._selector, self._plan = network, selector, plan
        constant_inputs = np.flatnonzero(np.ptp(self._rows.unlabelled, axis=0) == 0)
        self._is_uncovered = np.isin(network.dense_input_indexes, constant_inputs)
        self._update_layout()

    def _compute_gradient(self, current: OpenRound, aggregate: FloatArray) -> FloatArray:
        self._gradient = super()._compute_gradient(current, aggregate)
        return self._gradient

    def _validate_step(self, current: OpenRound) -> None:
        if current.candidate is None:
            super()._validate_step(current)
            return
        change = self._selector.select_terms(
            current.problem,
            current.broadcast.weights,
            self._gradient,
            self._compute_variance_ratio(current),
            self._round_index + 1,
        )
        current.candidate = map_optimizer_state(current.candidate, self._gradient, change)
        self._update_layout()
        super()._validate_step(current)
        if current.is_step_rejected:
            self._network.set_terms(change.source.terms)
            self._update_layout()
        else:
            self._screening._discrepancy = change.map_coordinates(self._screening._discrepancy)

    def _compute_variance_ratio(self, current: OpenRound) -> float:
        histograms, broadcast = self._tables.histograms, current.broadcast
        batch_rows = self._settings.positive_batch_rows, self._settings.negative_batch_rows
        row_counts = np.clip(self._participation.count_accepted_rows(True), 1, batch_rows)
        squares = (histograms * broadcast.tables**2).sum(axis=1) / histograms.sum(axis=1)
        return float((squares / row_counts).sum() / current.problem.row_weights.sum())

    def _update_layout(self) -> None:
        model, network, settings = self._model, self._network, self._settings
        if isinstance(model, LookupModel):
            vars(model).update(vars(LookupModel(network, self._plan.lookup_inputs)))
        self._optimizer = GaussNewton(model, settings.learning_rate, settings.regularization)
        scales = np.ones(model.parameter_count, np.float32)
        scales[np.flatnonzero(self._is_uncovered[network.coordinates])] = UNCOVERED_SCALE
        self._screening._scales = scales


def map_optimizer_state(
    state: OptimizerState, gradient: FloatArray, change: LayoutChange
) -> OptimizerState:
    """The damping gain adapts to the change of the slope along the step, so both are mapped."""
    memory = _decode_memory(state.memory)
    step = change.map_weights(memory.step)
    memory = memory._replace(step=step, slope=float(change.map_coordinates(gradient) @ step))
    iterate, average = map(change.map_weights, (state.iterate, state.average))
    return OptimizerState(iterate, average, memory.encode_fields())


def run_job(
    consortium: Consortium, settings: TrainingSettings, selection: SelectionSettings, **options: Any
) -> dict[str, Any]:
    """`options` are those of `run_rounds`."""
    plan, chunks = consortium.create_job(settings)
    shape = settings.model, plan.input_width, plan.continuous_inputs
    network, model = WorkingSetNetwork(*shape), create_model(*shape, plan.lookup_inputs)
    trainer_factory, selector, durations = RoundTrainer, None, []
    if len(network.terms) > selection.max_dense_term_count:
        selector = TermSelector(network, decode_coordinator_rows(plan, chunks).step, selection)
        model = LookupModel(network, plan.lookup_inputs) if plan.lookup_inputs else network
        trainer_factory = partial(WorkingSetTrainer, network, selector)

    def measure_call(method: Any, *arguments: Any) -> Any:
        start_time = time.process_time()
        result = method(*arguments)
        durations.append(time.process_time() - start_time)
        return result

    def create_round_trainer(*arguments: Any) -> RoundTrainer:
        trainer = trainer_factory(*arguments)
        for name in TIMED_METHODS:
            setattr(trainer, name, partial(measure_call, getattr(trainer, name)))
        return trainer

    aucs, parameter_counts, rejected_count = [], [model.parameter_count], 0
    with (
        patch("fedauc.training.engine.create_model", return_value=model),
        patch("fedauc.training.member.network.create_model", return_value=model),
        patch("fedauc.simulation.attacks.coalition.create_model", return_value=model),
        patch("fedauc.training.engine.RoundTrainer", create_round_trainer),
        # The selected version can have other terms than the last, so its AUC is looked up instead.
        patch.object(
            RoundTrainer, "_get_published_weights", lambda self: self._state.average.tobytes()
        ),
    ):
        for result in run_rounds(consortium, settings, **options):
            aucs.append(round(result.metrics.auc, 5))
            parameter_counts.append(model.parameter_count)
            validation = result.snapshot.validation
            rejected_count += bool(validation and validation.is_step_rejected)
    inputs = network.term_inputs[selector.is_selected] if selector else network.term_inputs
    return {
        "auc": aucs[validation.selected_version - 1 if validation else -1],
        "round_count": len(aucs),
        "coordinate_count": sum(parameter_counts[:-1]),
        "last_parameter_count": parameter_counts[-2],
        "leader_cpu_seconds_per_round": round(sum(durations) / len(aucs), 3),
        "rejected_step_count": rejected_count,
        "last_finding_count": len(result.snapshot.findings),
        "selected_inputs": np.unique(inputs).tolist(),
        "aucs": aucs,
    }


def create_attack_options(consortium: Consortium, attack: str, seed: int) -> dict[str, Any]:
    """Return `run_rounds` options in which the "large-fraud" set runs a built-in `attack`."""
    members, spec = consortium.members, consortium.spec
    row_counts = np.array([rows.row_counts for rows in members])
    hostile = select_hostile_members(row_counts, "large-fraud", seed).tolist()
    if attack == "absent":
        return {"outages": dict.fromkeys(hostile, range(DEFAULT_ROUND_LIMIT))}
    honest = [rows for index, rows in enumerate(members) if index not in hostile]
    specs = dict.fromkeys(map(str, hostile), HostileSpec(attack.split("+")))
    coalition = Coalition(Path(), specs, seed, LoadedHonestSample(honest, spec, seed))

    def create_trainer(plan: MemberPlan, rows: MemberRows) -> LocalTrainer:
        if plan.member_index not in hostile:
            return create_local_trainer(plan, rows, noise_seed=seed)
        name = str(plan.member_index)
        return coalition.create_trainer(name, plan, spec, "label", rows, DEFAULT_MIN_CLASS_ROWS)

    return {"create_trainer": create_trainer}


loaded_consortium: Consortium  # Set before the workers fork, so that they share its memory.


def print_case(case: str, seed: int, attack: str | None) -> None:
    options = create_attack_options(loaded_consortium, attack, seed) if attack else {}
    result = run_job(loaded_consortium, TrainingSettings(seed=seed), CASES[case], **options)
    print(json.dumps({"case": case, "seed": seed, **result}), flush=True)


def main() -> None:
    global loaded_consortium
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--cases", choices=CASES, nargs="+", default=["today", "working-set"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[801, 802, 803])
    parser.add_argument("--attack", help="`absent`, or attack names joined by `+`")
    parser.add_argument("--processes", type=int, default=3)
    arguments = parser.parse_args()
    loaded_consortium = load_consortium(arguments.data_directory, TrainingSettings())
    runs = [(case, seed, arguments.attack) for case in arguments.cases for seed in arguments.seeds]
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        pool.starmap(print_case, runs, 1)


if __name__ == "__main__":
    main()
