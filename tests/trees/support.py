from fedauc.trees.rows import ScoredRows
from testing.boosting import compute_linear_scores, draw_rule_rows

ROW_COUNTS = 3000, 9000


def draw_classes(seed):
    class_rows = [draw_rule_rows(count, not index, seed) for index, count in enumerate(ROW_COUNTS)]
    return class_rows, list(map(compute_linear_scores, class_rows))


def draw_shifted_classes(seed, row_counts):
    """Only the first input depends on the class."""
    classes = [draw_rule_rows(count, False, 2 * seed + i) for i, count in enumerate(row_counts)]
    classes[0][:, 0] += 1
    return classes


def create_scored_rows(rows, ensemble):
    scored = ScoredRows(rows, compute_linear_scores(rows), is_training=True)
    scored.apply_increment(ensemble)
    return scored
