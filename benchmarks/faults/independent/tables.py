"""The campaign's rows. Each table is a function of its seeds, so the checker can draw it again."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

MERCHANT_COUNT = 3000
HOLDOUT_SOURCE, REFERENCE_SOURCE = 10**5, 10**5 + 1
DAY_SHARE = 0.1  # Of the rows of day 0, which a member keeps beside its newest day.
CEILING_FACTOR = 1.5


@dataclass(frozen=True)
class ModelData:
    name: str
    seed: int
    member_count: int
    row_counts: tuple[int, int]  # The fraud and the legitimate rows of day 0, over all members.
    has_constant_days: bool = (
        False  # Their scores are so close that an evaluation refines its bins.
    )

    def list_members(self) -> list[str]:
        return [f"member_{index:04d}" for index in range(self.member_count)]

    def count_rows(self, source: int, day: int) -> tuple[int, int]:
        """Members' sizes follow a power law. Member 1 has almost only fraud, and member 2 none."""
        if source >= HOLDOUT_SOURCE:
            return 2500, 10_000
        shares = np.tile(np.arange(3.0, self.member_count + 3)[:, None] ** -1, 2)
        shares[1, 1] *= 0.002
        shares[2, 0] = 0
        counts = shares[source] / shares.sum(axis=0) * self.row_counts * (DAY_SHARE if day else 1)
        return int(np.ceil(counts[0])), int(np.ceil(counts[1]))

    def compute_ceilings(self, source: int) -> tuple[int, int]:
        counts = np.add(self.count_rows(source, 0), self.count_rows(source, 1))
        return int(CEILING_FACTOR * counts[0]), int(CEILING_FACTOR * counts[1])

    def create_table(self, source: int, day: int) -> pa.Table:
        generator = np.random.default_rng([self.seed, source, day])
        labels = generator.permutation(np.repeat([1, 0], self.count_rows(source, day)))
        values = generator.standard_normal((6, len(labels)))
        values[:3] += np.outer([0.8, -0.5, 0.3], labels)
        values[3] *= 1 + 0.6 * labels
        values[4] += 0.7 * labels * np.sign(values[5])
        merchants = (MERCHANT_COUNT * generator.random(len(labels)) ** 2).astype(int)
        merchants -= merchants % 5 * labels * (generator.random(len(labels)) < 0.4)
        amounts = generator.lognormal(3 + 0.3 * labels).round(2)
        if self.has_constant_days and day % 2 and source < HOLDOUT_SOURCE:
            values, merchants, amounts = 1 + values / 5000, merchants % 2, amounts * 0 + 20
        columns = {f"x{index}": row.astype(np.float32) for index, row in enumerate(values)}
        return pa.table(
            columns
            | {
                "amount": amounts,
                "channel": generator.choice(["online", "store", "phone"], len(labels)),
                "merchant": np.char.add("shop ", merchants.astype(str)),
                "transaction_id": (source * 10**4 + day) * 10**7 + np.arange(len(labels)),
                "label": labels,
            }
        )

    def write_table(self, path: Path, source: int, day: int) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path = path.with_name(f".{path.name}")
        pq.write_table(self.create_table(source, day), temporary_path)
        temporary_path.replace(path)

    def write_day(self, directory: Path, day: int) -> None:
        """Day 0 stays, and each later day replaces the previous one."""
        for source, member in enumerate(self.list_members()):
            name = "newest.parquet" if day else "first.parquet"
            self.write_table(directory / self.name / "members" / member / name, source, day)


def list_models(seed: int, member_count: int) -> list[ModelData]:
    """The first model's ceilings select counting rounds. The second's sums need noise."""
    return [
        ModelData("default", 2 * seed, member_count, (100_000, 200_000)),
        ModelData("mule", 2 * seed + 1, min(member_count // 2, 40), (5000, 40_000), True),
    ]
