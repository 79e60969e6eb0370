"""Compares each version with the updates that its members recorded before they masked them."""

import math
from hashlib import blake2s

import msgspec
import numpy as np
import zstandard

from benchmarks.faults.independent.events import hash_values, select_coordinates
from benchmarks.faults.independent.history import History, Version

TYPICAL_NORM, TOTAL_BASE_WEIGHT, FULL_SCALE_ROWS, MIN_GROUP_ROWS = 2**13, 2**11, 256, 32
GROUP_DTYPE = np.dtype(
    [("version", "<i8"), ("member", "<u4"), ("weight", "<f4"), ("count", "<u2"), ("class", "<u2")]
)
MAX_WEIGHT_RATIO = 1.3  # Of a term's weight per declared row to the class's weighted median.


def check_versions(history: History) -> None:
    sent = {
        (event.member, event.job_id, event.base_version, event.digest): event.values
        for event in history.events["update"]
        if event.values
    }
    for model in history.models.values():
        pool: list[tuple[int, int]] = []
        for version in model.versions:
            record, names = version.record, version.job["names"]
            label = f"job {record['job_id']}, version {record['version']}"
            updates = [sent.get((names[item[0]], *item[1:4])) for item in record["updates"]]
            history.counts["versions"] += 1
            history.counts["versions with rules"] += record["snapshot"]["rule_count"] is not None
            _check_quorum(history, version, label)
            is_complete = all(updates) and len(updates) == len(_get_coefficients(version))
            if not history.require(is_complete, "update-origin", label):
                continue
            for update in updates:
                is_committed = update["base"]["content"] == version.base_content
                history.require(is_committed, "update-base", label)
                history.counts["applied updates"] += 1
                history.counts["applied updates on proposals"] += not update["base"]["digest"]
            if not record["masking"]["has_wrapped"]:
                for class_index in (0, 1):
                    _check_sum(history, version, updates, class_index, label)
            if record["version"] == version.job["plan"]["start_version"] + 1:
                pool = []
            pool = _check_pool(history, version, updates, pool, label)
    _count_uncommitted_bases(history, sent)


def _count_uncommitted_bases(history: History, sent: dict) -> None:
    abandoned = [
        (job_id, base_version, update["base"]["content"])
        for (_, job_id, base_version, _), update in sent.items()
        if job_id in history.jobs
        and not history.jobs[job_id]["evaluation"]
        and update["base"]["content"]
        not in history.models[history.jobs[job_id]["model"]].contents[job_id, base_version]
    ]
    layouts = {
        (job_id, update["base"]["content"])
        for (_, job_id, _, _), update in sent.items()
        if job_id in history.evaluations
    }
    history.counts["refined layouts of evaluations"] = len(layouts) - len(history.evaluations)
    history.counts["abandoned proposals"] = len(set(abandoned))
    history.counts["updates on abandoned proposals"] = len(abandoned)


def _check_quorum(history: History, version: Version, label: str) -> None:
    """All ceilings have one ratio to the true counts, so their shares are those of the rows."""
    indexes, spec = [item[0] for item in version.record["updates"]], version.job["spec"]
    ceilings = np.array(version.job["row_ceilings"])
    required_count = math.ceil(spec["quorum_fraction"] * len(version.job["members"]) - 1e-9)
    shares = ceilings[indexes].sum(axis=0) / ceilings.sum(axis=0)
    has_rows = shares.min() >= spec["quorum_weight_fraction"] - 0.02
    history.require(len(indexes) >= required_count and has_rows, "member-quorum", (label, shares))
    history.counts["versions without all members"] += len(indexes) < len(ceilings)


def _get_coefficients(version: Version) -> np.ndarray:
    return np.frombuffer(version.record["snapshot"]["coefficients"], "<f4").reshape(-1, 2)


def _check_sum(
    history: History, version: Version, updates: list[dict], class_index: int, label: str
) -> None:
    """In each recorded coordinate, the opening's noise is at most half of the largest weight."""
    record, label = version.record, f"{label}, class {class_index}"
    aggregate = np.frombuffer(record["snapshot"]["aggregate"], "<f4").reshape(2, -1)[class_index]
    coefficients = _get_coefficients(version)[:, class_index].astype(float)
    if not coefficients.any():
        history.require(not aggregate.any(), "sum", f"{label} has a sum without terms")
        history.counts["closed sums"] += 1
        return
    integers = np.array(
        [np.frombuffer(item["integers"], "<i4").reshape(2, -1)[class_index] for item in updates]
    )
    sizes = np.array([item["batch_sizes"][class_index] for item in updates])
    scales = sizes.clip(1, FULL_SCALE_ROWS) / FULL_SCALE_ROWS
    terms = (weights := coefficients / scales)[:, None] * integers
    indexes = select_coordinates(len(aggregate), record["version"] - 1, integers.shape[1])
    actual = aggregate[indexes] * (TYPICAL_NORM / version.base["gradient_norms"][class_index])
    limits = weights.max() / 2 + 1e-6 * (
        np.abs(terms).sum(axis=0) + weights.max()
    )  # And float32's rounding.
    errors = actual - terms.sum(axis=0)
    history.require((np.abs(errors) <= limits).all(), "sum", (label, np.abs(errors / limits).max()))
    # The check's own power: would it fail with one term added twice, or the sum scaled?
    terms = terms[coefficients > 0]
    history.counts["terms"] += len(terms)
    is_visible = (np.abs(errors + terms) > limits).any(axis=1)
    history.counts["terms whose duplicate would be detected"] += int(is_visible.sum())
    is_visible = (np.abs(errors + 0.01 * actual) > limits).any()
    history.counts["sums whose scaling by 1.01 would be detected"] += int(is_visible)
    _check_weights(history, version, updates, class_index, scales, label)


def _check_weights(
    history: History,
    version: Version,
    updates: list[dict],
    class_index: int,
    scales: np.ndarray,
    label: str,
) -> None:
    """A sum can match its coefficients, and still give one member twice its rows' share."""
    record, coefficients = version.record, _get_coefficients(version)[:, class_index]
    levels = np.frombuffer(record["masking"]["levels"], np.uint8).reshape(-1, 2)[:, class_index]
    ceilings = [version.job["row_ceilings"][item[0]][class_index] for item in record["updates"]]
    rows = np.minimum([item["row_counts"][class_index] for item in updates], ceilings)
    rows = rows * _compute_weight_factors(version, np.array(ceilings), class_index)
    is_used = coefficients > 0
    history.require((levels * rows)[is_used].all(), "weights", f"{label} uses a term of level 0")
    base_weights = (TOTAL_BASE_WEIGHT * rows / rows.sum() / scales)[is_used]
    units = coefficients[is_used] / (levels.clip(1) * scales)[is_used]
    order = np.argsort(ratios := units / base_weights)
    median = ratios[order][np.searchsorted(rows[is_used][order].cumsum(), rows[is_used].sum() / 2)]
    excess = (units / median / (base_weights + 1)).max()  # A base weight is an integer.
    is_normalized = abs(coefficients.sum() - 1) < 1e-4
    history.require(is_normalized and excess <= MAX_WEIGHT_RATIO, "weights", (label, excess))


def _compute_weight_factors(version: Version, ceilings: np.ndarray, class_index: int) -> np.ndarray:
    """A rotated term has weight only in every third round."""
    broadcast = msgspec.msgpack.decode(version.base["broadcast"])
    if not (rotation := broadcast.get("rotation")) or not rotation["ceiling_limits"][class_index]:
        return np.ones(len(ceilings), int)
    indexes = np.array([item[0] for item in version.record["updates"]])
    secret, words = version.job["plan"]["secret"], indexes.astype("<u4")
    keys = [blake2s(word.tobytes(), key=secret, digest_size=16).digest() for word in words]
    pad_bits = [blake2s(key + rotation["nonce"]).digest()[0] % 2 for key in keys]
    is_exempt = np.unpackbits(np.frombuffer(rotation["exempt_bits"], np.uint8))[indexes] != pad_bits
    is_rotated = (ceilings < rotation["ceiling_limits"][class_index]) & ~is_exempt
    is_due = indexes % 3 == broadcast["round_index"] % 3
    return np.where(is_rotated, rotation["weight_factor"] * is_due, 1)


def _check_pool(
    history: History, version: Version, updates: list[dict], pool: list[tuple[int, int]], label: str
) -> list[tuple[int, int]]:
    """`pool` and the result have each scoring version with its entry count, newest first."""
    record, spec, coefficients = version.record, version.job["spec"], _get_coefficients(version)
    data, base_version = record["snapshot"]["pool_entries"], record["version"] - 1
    groups = np.frombuffer(data, GROUP_DTYPE, int.from_bytes(data[4:8], "little"), 8)
    planes = np.frombuffer(zstandard.decompress(data[8 + groups.nbytes :]), np.uint8)
    codes = planes.reshape(2, -1).T.copy().view("<i2").ravel().cumsum(dtype=np.int16)
    positions = {item[0]: position for position, item in enumerate(record["updates"])}
    keys = groups[["member", "class"]].tolist()
    is_valid = (groups["version"] == base_version).all() and keys == sorted(set(keys))
    parts = np.split(codes, groups["count"].cumsum(dtype=np.int64))
    for (_, member_index, weight, count, index), part in zip(groups.tolist(), parts, strict=False):
        update = updates[position := positions[member_index]]
        is_valid &= weight == coefficients[position, index] > 0
        is_valid &= count <= update["score_counts"][index]
        if update["batch_sizes"][index] >= MIN_GROUP_ROWS:
            is_valid &= hash_values(part.tobytes()) == update["score_hashes"][index]
    kept, free_count = [], spec["pool_capacity"]
    for scoring_version, count in [(base_version, len(codes)), *pool]:
        if record["version"] - scoring_version <= spec["max_score_age"]:
            kept.append((scoring_version, min(count, free_count)))
            free_count -= kept[-1][1]
    sizes = record["snapshot"]["pool_size"], spec["pool_capacity"] - free_count
    history.require(is_valid and sizes[0] == sizes[1], "score-pool", (label, is_valid, sizes))
    return kept
