"""Draw the README's plot from measured.csv, which holds the figures that compare.py printed.

pip install matplotlib
python -m benchmarks.quality.window.plot
"""

import csv
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D

DATA_PATH = Path(__file__).with_name("measured.csv")
OUTPUT_PATH = Path(__file__).parents[3] / "docs" / "benchmarks" / "quality.png"
TABLE_LABELS = {
    "card_window": "Card payments\n300 banks",
    "instant_scams": "Instant payments\n1,000 banks",
    "bank_pilot": "Pilot\n12 banks",
}
# The legend's label, the color and the marker, in the vertical order within a table.
MODEL_STYLES = {
    "fedauc": ("fedauc", "#1f5fd0", "o"),
    "pooled-lightgbm": ("LightGBM on all banks' rows", "#b85c00", "s"),
    "largest-member-lightgbm": ("LightGBM at the largest bank alone", "#6b7280", "^"),
}
NOTE = "Each marker is one synthetic consortium. Hollow ones were used to tune the defaults."
MODEL_SPACING = 0.25  # As a share of the distance between two tables.


def draw_metric(axes: Axes, rows: list[dict[str, str]], metric: str, title: str) -> None:
    """Draw one marker per generated table. Seed 0, which tuned the defaults, is hollow."""
    for model_index, (model, (_, color, marker)) in enumerate(MODEL_STYLES.items()):
        offset = (model_index - 1) * MODEL_SPACING
        for row in (row for row in rows if row["model"] == model):
            position = list(TABLE_LABELS).index(row["table"]) + offset
            fill = "none" if row["generator_seed"] == "0" else "full"
            axes.plot(float(row[metric]), position, marker, color=color, fillstyle=fill, ms=5)
    for table_index in range(0, len(TABLE_LABELS), 2):
        axes.axhspan(table_index - 0.5, table_index + 0.5, color="#f1f3f6")
    axes.set_yticks(range(len(TABLE_LABELS)), TABLE_LABELS.values())
    axes.set(title=title, ylim=(len(TABLE_LABELS) - 0.5, -0.5), xmargin=0.08)
    axes.grid(axis="x", color="#d5d9e0")
    axes.tick_params(axis="y", length=0)
    axes.spines[["top", "right", "left"]].set_visible(False)


def main() -> None:
    rows = list(csv.DictReader(DATA_PATH.read_text().splitlines()))
    figure = Figure(figsize=(9, 3.6), layout="constrained")
    auc_axes, recall_axes = figure.subplots(1, 2, sharey=True)
    draw_metric(auc_axes, rows, "auc", "Test AUC")
    draw_metric(recall_axes, rows, "recall", "Recall at 0.1% false positives")
    recall_axes.set_xlim(left=0)
    handles = [
        Line2D([], [], color=color, marker=marker, linestyle="", label=label)
        for label, color, marker in MODEL_STYLES.values()
    ]
    figure.legend(handles=handles, loc="outside lower center", ncols=3, frameon=False, title=NOTE)
    figure.savefig(OUTPUT_PATH, dpi=150)


if __name__ == "__main__":
    main()
