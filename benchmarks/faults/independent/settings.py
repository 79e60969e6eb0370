"""A campaign's parameters, which its processes and its checker read from its directory."""

import random
from pathlib import Path

import msgspec

from benchmarks.faults.independent.tables import ModelData, list_models

HOSTILE_SHARE = 0.05
ATTACK_LISTS = [
    ["ipm", "score_shift"],
    ["label_flip", "count_inflation"],
    ["sign_flip", "score_extreme"],
    ["malformed"],
    ["alie", "score_flood"],
    ["false_merchant", "leaf_reversal"],
    ["integer_spike"],
]


class Settings(msgspec.Struct, frozen=True):
    path: str
    seed: int
    replica_count: int
    worker_count: int
    member_count: int
    member_process_count: int
    network_round_count: int
    boosting_round_count: int
    has_attacks: bool

    @property
    def directory(self) -> Path:
        return Path(self.path)

    @property
    def consortium_directory(self) -> Path:
        return self.directory / "consortium"

    @property
    def data_directory(self) -> Path:
        return self.directory / "data"

    def list_models(self) -> list[ModelData]:
        return list_models(self.seed, self.member_count)

    def count_coordinates(self) -> int:
        return max(128, 2**14 // self.member_count)

    def assign_attacks(self) -> dict[str, list[str]]:
        """Only members outside the second model are hostile, so they are 5% of the first one."""
        first, second = self.list_models()
        generator = random.Random(self.seed)
        count = int(HOSTILE_SHARE * self.member_count) * self.has_attacks
        names = generator.sample(first.list_members()[second.member_count :], count)
        return {name: generator.choice(ATTACK_LISTS) for name in names}

    def save(self) -> None:
        (self.directory / "settings.json").write_bytes(msgspec.json.encode(self))


def load_settings(directory: Path) -> Settings:
    return msgspec.json.decode((directory / "settings.json").read_bytes(), type=Settings)
