from fedauc.trees.rows import ScoredRows
from testing.boosting import compute_linear_scores, draw_rule_rows

ROW_COUNTS = 3000, 9000


def draw_classes(seed):
    class_rows = [draw_rule_rows(count, not index, seed) for index, count in enumerate(ROW_COUNTS)]
    return class_rows, list(map(compute_linear_scores, class_rows))


def create_scored_rows(rows, ensemble):
    scored = ScoredRows(rows, compute_linear_scores(rows), is_training=True)
    scored.apply_increment(ensemble)
    return scored
