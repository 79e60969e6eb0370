"""Writes a synthetic consortium, one chunk of rows at a time.

The output depends only on the settings: each file has its own random stream, so the number of
threads has no effect. The held-out table is a fresh sample of the members' pooled distribution.
"""

import json
import shutil
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass
from itertools import chain
from pathlib import Path
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fedauc.data.errors import DataError
from fedauc.data.owned_outputs import OwnedOutputs
from fedauc.data.synthetic.columns import DICTIONARY_COLUMNS, build_category_column, build_columns
from fedauc.data.synthetic.patterns import LEGITIMATE, PATTERNS, RARE_PATTERNS, draw_latent
from fedauc.data.synthetic.population import IDENTITY_CARDINALITIES, Population, draw_population

MANIFEST_NAME = "consortium.json"
MANIFEST_FORMAT_VERSION = 1
TEST_TABLE_NAME = "test.parquet"
MAX_MEMBER_COUNT = 10_000
MAX_ROW_COUNT = 2_000_000_000
CHUNK_ROW_COUNT = 1 << 16
_MARKER_NAME = ".fedauc-synth"
# `simulate` refuses a directory without a held-out table, so that is deleted first and moved last.
_OUTPUT_PATTERNS = ("holdout.*", "holdout", "members", MANIFEST_NAME)

PresetName = Literal[
    "mixed", "regional", "cards", "card_window", "instant_scams", "bank_pilot", "merchant_attacks"
]


@dataclass(frozen=True, kw_only=True)
class SyntheticSettings:
    preset: PresetName = "mixed"
    member_count: int = 300
    row_count: int = 40_000_000
    seed: int = 0
    fraud_rate: float = 0.001
    holdout_row_counts: tuple[int, int] = (10_000, 200_000)  # Fraud, legitimate.

    def __post_init__(self) -> None:
        if not 3 <= self.member_count <= MAX_MEMBER_COUNT:
            raise DataError(f"{self.member_count} members: expected 3 to {MAX_MEMBER_COUNT:,}")
        if not 0 < self.fraud_rate <= 0.5:
            raise DataError(f"fraud rate {self.fraud_rate}: expected above 0 and at most 0.5")
        if not 1 / self.fraud_rate <= self.row_count <= MAX_ROW_COUNT:
            raise DataError(
                f"{self.row_count} rows: expected {1 / self.fraud_rate:,.0f} (one fraud row at "
                f"rate {self.fraud_rate}) to {MAX_ROW_COUNT:,}"
            )


def write_consortium(data_directory: Path, settings: SyntheticSettings) -> None:
    """Write members/*.parquet, holdout.parquet and the manifest. Replaces only its own output."""
    with stage_directory(data_directory) as staging_directory:
        _write_files(staging_directory, settings)


def _write_files(data_directory: Path, settings: SyntheticSettings) -> None:
    seeds = np.random.SeedSequence(settings.seed).spawn(settings.member_count + 2)
    population_generator, holdout_generator, *generators = map(np.random.default_rng, seeds)
    fraud_count = round(settings.row_count * settings.fraud_rate)
    population = draw_population(
        settings.member_count, settings.row_count, fraud_count, population_generator
    )
    member_ids = [f"member_{index:04d}" for index in range(settings.member_count)]
    holdout_members, holdout_patterns = _draw_holdout_rows(population, settings, holdout_generator)
    _write_manifest(data_directory, settings, population, member_ids, holdout_patterns)

    def write_member(index: int) -> None:
        counts = [population.legitimate_counts[index], *population.fraud_counts[index]]
        patterns = np.repeat(np.arange(LEGITIMATE, len(PATTERNS), dtype=np.int8), counts)
        generators[index].shuffle(patterns)
        path = data_directory / "members" / f"{member_ids[index]}.parquet"
        members = np.broadcast_to(index, patterns.shape)
        _write_rows(path, population, settings, members, patterns, generators[index])

    with ThreadPoolExecutor(pa.cpu_count()) as executor:
        results = executor.map(write_member, np.argsort(-population.legitimate_counts).tolist())
        path = data_directory / "holdout.parquet"
        _write_rows(
            path, population, settings, holdout_members, holdout_patterns, holdout_generator
        )
        list(results)


@contextmanager
def stage_directory(data_directory: Path, *extra_names: str) -> Iterator[Path]:
    """Yield a directory whose files replace the earlier output if the block succeeds."""
    patterns = *_OUTPUT_PATTERNS, *extra_names
    outputs = OwnedOutputs(data_directory, _MARKER_NAME, patterns, "synth", DataError)
    staging_directory = data_directory / f"{_MARKER_NAME}.tmp"
    with outputs.lock_directory(), retire_directories(list_day_directories(data_directory)):
        outputs.check_ownership()
        shutil.rmtree(staging_directory, ignore_errors=True)  # Left by a killed process.
        (staging_directory / "members").mkdir(parents=True)
        try:
            yield staging_directory
            outputs.delete_outputs()
            outputs.record_outputs(staging_directory)
            for name in (*extra_names, MANIFEST_NAME, "members", "holdout.parquet"):
                (staging_directory / name).rename(data_directory / name)
        finally:
            shutil.rmtree(staging_directory, ignore_errors=True)


def list_day_directories(data_directory: Path) -> list[Path]:
    return sorted(data_directory.glob("day_[0-9][0-9]"))


@contextmanager
def retire_directories(directories: Iterable[Path]) -> Iterator[None]:
    """Delete the earlier output in `directories` if the block succeeds."""
    marked = [directory for directory in directories if (directory / _MARKER_NAME).exists()]
    earlier = [OwnedOutputs(item, _MARKER_NAME, (), "synth", DataError) for item in marked]
    with ExitStack() as stack:
        for outputs in earlier:
            stack.enter_context(outputs.lock_directory())
            outputs.check_ownership()
        yield
        for outputs in earlier:
            outputs.delete_outputs()
            (outputs.directory / _MARKER_NAME).unlink()
            if not any(outputs.directory.iterdir()):
                outputs.directory.rmdir()


def _draw_holdout_rows(
    population: Population, settings: SyntheticSettings, generator: np.random.Generator
) -> tuple[NDArray[np.int64], NDArray[np.int8]]:
    """Return the member index and pattern index of each held-out row."""
    fraud_counts, legitimate_counts = population.fraud_counts.ravel(), population.legitimate_counts
    fraud_cells, legitimate_members = (
        generator.choice(len(counts), size, p=counts / counts.sum())
        for counts, size in zip(
            (fraud_counts, legitimate_counts), settings.holdout_row_counts, strict=True
        )
    )
    members = np.concatenate([fraud_cells // len(PATTERNS), legitimate_members])
    patterns = np.full(len(members), LEGITIMATE, np.int8)
    patterns[: len(fraud_cells)] = fraud_cells % len(PATTERNS)
    order = generator.permutation(len(members))
    return members[order], patterns[order]


def _write_rows(
    path: Path,
    population: Population,
    settings: SyntheticSettings,
    members: NDArray[np.int64],
    patterns: NDArray[np.int8],
    generator: np.random.Generator,
) -> None:
    """Write one row for each (member index, pattern index)."""
    chunks = (
        _draw_chunk(population, settings, members[rows], patterns[rows], generator)
        for start in range(0, max(1, len(patterns)), CHUNK_ROW_COUNT)
        for rows in [slice(start, start + CHUNK_ROW_COUNT)]
    )
    write_chunks(path, chunks)


def write_chunks(path: Path, chunks: Iterator[pa.Table]) -> None:
    first_chunk = next(chunks)
    with pq.ParquetWriter(
        path,
        first_chunk.schema,
        use_dictionary=[*DICTIONARY_COLUMNS, *IDENTITY_CARDINALITIES, "label"],
        write_statistics=False,
        store_schema=False,  # Categories read back as plain strings.
    ) as writer:
        for chunk in chain([first_chunk], chunks):
            writer.write_table(chunk)


def _draw_chunk(
    population: Population,
    settings: SyntheticSettings,
    members: NDArray[np.int64],
    patterns: NDArray[np.int8],
    generator: np.random.Generator,
) -> pa.Table:
    latent = draw_latent(patterns, generator)
    is_one_member = np.all(members == members[:1])
    latent += population.offsets[members[:1] if is_one_member else members].T
    columns = build_columns(latent, population.is_unreported[members], generator)
    if settings.preset == "regional":
        for index, (name, cardinality) in enumerate(IDENTITY_CARDINALITIES.items()):
            categories = [f"{name}_{code:02d}" for code in range(cardinality)]
            columns[name] = build_category_column(population.identities[members, index], categories)
    return pa.table({**columns, "label": (patterns != LEGITIMATE).astype(np.int8)})


def _write_manifest(
    data_directory: Path,
    settings: SyntheticSettings,
    population: Population,
    member_ids: list[str],
    holdout_patterns: NDArray[np.int8],
) -> None:
    """Record the ground truth for evaluation. Training never reads it."""
    members = {
        member_id: {
            "kind": population.kinds[index],
            "fraud_rows": int(population.fraud_counts[index].sum()),
            "legitimate_rows": int(population.legitimate_counts[index]),
        }
        for index, member_id in enumerate(member_ids)
    }
    rare_patterns = {
        pattern.name: {
            "members": [member_ids[i] for i in np.flatnonzero(population.fraud_counts[:, index])],
            "holdout_rows": np.flatnonzero(holdout_patterns == index).tolist(),
        }
        for index, pattern in enumerate(PATTERNS)
        if pattern in RARE_PATTERNS
    }
    manifest = {
        "format_version": MANIFEST_FORMAT_VERSION,
        "settings": asdict(settings),
        "rare_patterns": rare_patterns,
        "members": members,
    }
    (data_directory / MANIFEST_NAME).write_text(json.dumps(manifest) + "\n")
