"""Control rows: the members' fraud rows of the same preset with other generator seeds.

They have the same banks and days. So without a leak, a fit matches them as often as the members'
rows. A row is *unique* if no other row of either set is within twice the error limit.
"""

from pathlib import Path

import numpy as np
from scipy.stats import fisher_exact

from fedauc.data.partitions import loading


def add_control_argument(parser):
    text = "Data directories of the same preset, with other seeds."
    parser.add_argument("--controls", type=Path, nargs="+", default=[], help=text)


def load_control_rows(directories, spec):
    paths = [path for item in directories for path in loading.list_member_files(item).values()]
    members = (loading.load_member_rows(path, spec, "label", (10**6, 1), 0) for path in paths)
    return np.concatenate([rows.positive for rows in members])


def describe_excess(member_errors, control_errors, limits):
    cells = []
    for limit in limits:
        table = [[sum(x <= limit), sum(x > limit)] for x in (member_errors, control_errors)]
        expected_count = table[1][0] * len(member_errors) / len(control_errors)
        p_value = fisher_exact(table, "greater").pvalue
        cells.append(f"{table[0][0]} within {limit} (chance {expected_count:.1f}, p {p_value:.2g})")
    return f"of {len(member_errors)} rows, {' and '.join(cells)}"
