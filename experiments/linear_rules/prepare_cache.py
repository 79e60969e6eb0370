"""Run a production job in process up to its last counting round, and cache the binned rows.

    python prepare_cache.py DATA_DIRECTORY CACHE_DIRECTORY [--seed 11]

The cache has the bins, the scores of several network versions, and each row's member index.
"""

import argparse
import pickle
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
from binned_rows import create_blocks

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.parallel import start_threads
from fedauc.algorithms.sampling import compute_inclusion_probabilities, draw_systematic_sample
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.partitions.loading import count_member_rows, list_member_files, load_member_rows
from fedauc.training.boosting import trainer as boosting_trainer
from fedauc.training.contract.incremental_scores import get_network_weights, join_increments
from fedauc.training.contract.settings import TrainingSettings
from fedauc.trees.columns import compute_folds
from fedauc.trees.state import decode_state
from testing.in_process import load_consortium, run_rounds

CACHED_VERSIONS = 1, 6, 10


def load_all_rows(path, spec):
    spec = msgspec.structs.replace(spec, report_filter=None)
    return load_member_rows(path, spec, "label", count_member_rows(path, "label"), 0)[:2]


def run_until_counted(consortium, settings, initial_weights=None):
    """Return the weights by version, the boosting trainer, and the version of the last count."""
    trainers, weights = [], {}
    create_first_snapshot = boosting_trainer.BoostingTrainer.create_first_snapshot

    def record_trainer(self, snapshot):
        trainers.append(self)
        return create_first_snapshot(self, snapshot)

    boosting_trainer.BoostingTrainer.create_first_snapshot = record_trainer
    results = run_rounds(
        consortium, settings, evaluation_interval=sys.maxsize, initial_weights=initial_weights
    )
    for result in results:
        if result.version in CACHED_VERSIONS and not trainers:
            weights[str(result.version)] = result.snapshot.weights
        if trainers and "final" not in weights:
            weights["final"] = get_network_weights(result.increments)
            network_round_count = result.version
        if trainers and not decode_state(trainers[0]._state.growth).counts:
            break
    boosting_trainer.BoostingTrainer.create_first_snapshot = create_first_snapshot
    return weights, trainers[0], network_round_count


def merge_members(members, source, group_count):
    """Return views of each member's rows, and groups of adjacent members. This empties `source`."""
    source.clear()
    groups = []
    for indexes in np.array_split(np.arange(len(members)), group_count):
        arrays = [np.concatenate([members[i][c] for i in indexes]) for c in range(2)]
        counts = np.sum([members[i].row_counts for i in indexes], axis=0)
        groups.append(MemberRows(*arrays, tuple(counts.tolist())))
        ends = np.cumsum([list(map(len, members[i][:2])) for i in indexes], axis=0)
        for index, *views in zip(indexes, *map(np.split, arrays, ends.T), strict=False):
            members[index] = MemberRows(*views, members[index].row_counts)
    return members, groups


def draw_members(members, row_counts, count, seed):
    """Draw by the share of either class. A member's row counts are divided by its probability."""
    chances = compute_inclusion_probabilities(
        (row_counts / row_counts.sum(axis=0)).sum(axis=1), count
    )
    order = chances.argsort()
    drawn = np.sort(
        order[draw_systematic_sample(chances[order].cumsum(), np.random.default_rng(seed))]
    )
    print(
        "sampled",
        len(drawn),
        (row_counts[drawn] > 0).sum(),
        row_counts[drawn].sum(0) / row_counts.sum(0),
    )
    counts = np.rint(row_counts / chances[:, None]).astype(int).tolist()
    return [members[index]._replace(row_counts=tuple(counts[index])) for index in drawn]


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("cache_directory", type=Path)
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--groups", type=int, help="Merge the members for the cached stages.")
    parser.add_argument("--all-rows", type=Path, help="A second cache, without row limits.")
    parser.add_argument("--sample", type=int, help="Only so many members run the cached stages.")
    arguments, start = parser.parse_args(), time.time()
    start_threads()
    consortium = load_consortium(arguments.data_directory, TrainingSettings())
    members = list(consortium.members)
    row_counts = np.array([rows.row_counts for rows in members])
    sample_sizes = np.array([list(map(len, rows[:2])) for rows in members])
    if arguments.groups:
        members, consortium.members = merge_members(members, consortium.members, arguments.groups)
    if arguments.sample:
        consortium.members = draw_members(members, row_counts, arguments.sample, arguments.seed)
    settings = consortium.create_default_settings(arguments.seed)
    print("loaded", consortium.spec.input_width, time.time() - start, flush=True)
    weights, trainer, network_round_count = run_until_counted(consortium, settings)
    print("counted", network_round_count, time.time() - start, flush=True)
    model = create_spec_model(settings.model, consortium.spec)
    ensemble = join_increments(trainer._increments)
    test_rows = load_all_rows(arguments.data_directory / "test.parquet", consortium.spec)
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)

    def write_rows(name, blocks, is_training, directory=arguments.cache_directory):
        def encode_block(rows):
            folds = compute_folds(rows) if is_training else None
            scores = [
                model.compute_scores(np.frombuffer(w, np.float32), rows) for w in weights.values()
            ]
            return ensemble.bin_table.compute_bins(rows, folds), np.array(scores, np.float32)

        parts = (rows[i : i + 50_000] for rows in blocks for i in range(0, len(rows), 50_000))
        bins, scores = zip(*map(encode_block, parts), strict=True)
        np.save(directory / f"{name}_blocks.npy", create_blocks(np.concatenate(bins)))
        np.save(directory / f"{name}_scores.npy", np.concatenate(scores, axis=1))

    for index in range(2):
        write_rows(f"members{index}", [rows[index] for rows in members], True)
        write_rows(f"step{index}", [trainer._rows.step[index]], True)
        write_rows(f"test{index}", [test_rows[index]], False)
    metadata = {
        "versions": list(weights),
        "network_round_count": network_round_count,
        "weight_count": len(weights["final"]) // 4,
        "growth": trainer._state.growth,
        "columns": ensemble.columns,
        "row_counts": row_counts,
        "sample_sizes": sample_sizes,
    }
    (arguments.cache_directory / "metadata.pickle").write_bytes(pickle.dumps(metadata))
    print(
        "written",
        metadata["row_counts"].sum(0),
        metadata["sample_sizes"].sum(0),
        time.time() - start,
    )
    if directory := arguments.all_rows:
        directory.mkdir()
        for path in arguments.cache_directory.glob("*.npy"):
            if not path.name.startswith("members1"):
                (directory / path.name).symlink_to(path.resolve())
        del members[:], consortium.members[:]
        paths = list_member_files(arguments.data_directory).values()
        write_rows(
            "members1", (load_all_rows(p, consortium.spec)[1] for p in paths), True, directory
        )
        metadata["sample_sizes"][:, 1] = row_counts[:, 1]
        (directory / "metadata.pickle").write_bytes(pickle.dumps(metadata))


if __name__ == "__main__":
    main()
