"""The cells behind docs/threat-model.md. The whole product would take about 40 core-hours."""

from collections.abc import Iterator
from itertools import product

from benchmarks.quality.attack_cells import ADAPTED_ATTACKS, OBJECTIVES, STANDARD_ATTACKS, Cell

SEEDS = range(101, 106)
MAIN_DATA = "regional-300", "flights"
# The strongest cells while the screens were tuned, on other seeds.
WORST_CELLS = {
    "regional-300": [
        ("small", "shared_noise@0.12"),
        ("small", "isotropic_noise"),
        ("large-fraud", "input_injection@1"),
        ("large-fraud", "shared_noise@0.12"),
    ],
    "flights": [
        ("small", "hidden_fraud+class_withholding@0"),
        ("small", "recall_suppression+padding@0.2"),
        ("large-fraud", "label_flip@0.5+padding@0.2"),
    ],
}
PROBE_CELLS = [
    ("large-fraud", attack)
    for attack in ("shared_noise@0.12", "input_injection@1", "label_flip@0.5+padding@0.2")
]


def list_group(key: tuple[str, str, int, str], attacks: list[tuple[str, str]]) -> Iterator[Cell]:
    """Yield the cells of `attacks`, with declared counts at the ceilings, and their baselines."""
    yield Cell(*key, "none", "")
    for hostile_set, attack in attacks:
        if hostile_set != "small":
            yield Cell(*key, hostile_set, "absent")
        yield Cell(*key, hostile_set, f"{attack}+count_inflation")


def list_quick_cells() -> Iterator[Cell]:
    for data, cells in WORST_CELLS.items():
        yield from list_group((data, "pairwise", SEEDS[0], "default"), cells)


def list_full_cells() -> Iterator[Cell]:
    for seed, data in product(SEEDS, MAIN_DATA):
        yield from list_group((data, "pairwise", seed, "default"), WORST_CELLS[data])
        for objective in OBJECTIVES:
            yield from list_group((data, objective, seed, "default"), WORST_CELLS[data][:1])

    for seed, data in product(SEEDS, (*MAIN_DATA, "mixed-300")):
        conditions = ["default", "no-enabled"]
        if seed in SEEDS[:3]:
            conditions.append("wrong@0.05")
            if data == "flights":
                conditions += "later", "later+earlier", "later+earlier+no-enabled"
            else:
                conditions += "slow-rare", "slow-rare+without-rare"
        yield from (Cell(data, "pairwise", seed, name, "none", "") for name in conditions)

    for data, name in product(MAIN_DATA, ("two-replicas@0", "rows@500", "rows@250", "rows@0")):
        yield from list_group((data, "pairwise", SEEDS[0], name), PROBE_CELLS)
    for data, seed_count in ("mixed-300", 1), ("mixed-1000", 1), ("regional-12", 3):
        for seed in SEEDS[:seed_count]:
            yield from list_group((data, "pairwise", seed, "default"), PROBE_CELLS)

    for objective, condition, hostile_set, attack in [
        ("pairwise", "default", "large-fraud", "absent+start@3+stop@12"),
        ("pairwise", "default", "large-fraud", "label_flip+stop@8"),
        ("pairwise", "no-noise", "large-fraud", "shared_noise@0.12+count_inflation"),
        ("pairwise", "no-reference", "large-fraud", "label_flip"),
        ("pairwise", "no-gradients", "large-fraud", "shared_noise@5+count_inflation"),
        ("partial-auc", "no-scores", "small", "score_extreme"),
        ("partial-auc", "no-enabled", "small", "score_extreme"),
    ]:
        for name in ("default", condition):
            yield Cell(MAIN_DATA[0], objective, SEEDS[0], name, hostile_set, attack)

    # Every attack runs once per data set and set size, with a rotating objective and seed.
    for offset, (data, is_large) in enumerate(product(MAIN_DATA, (True, False))):
        for index, attack in enumerate(STANDARD_ATTACKS + ADAPTED_ATTACKS, offset):
            key = data, OBJECTIVES[index % 3], SEEDS[index % 5], "default"
            large_set = "large-legitimate" if key[2] == SEEDS[-1] else "large-fraud"
            if is_large:
                yield Cell(*key, large_set, "absent")
            yield Cell(*key, large_set if is_large else "small", attack)


PLANS = {"quick": list_quick_cells, "full": list_full_cells}
