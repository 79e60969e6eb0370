"""A model whose weights are its scores."""

ROW_COUNT = 100  # Of each class.


class ScoreLookup:
    def compute_scores(self, weights, rows):
        return weights[rows]
