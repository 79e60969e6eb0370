# A warm start keeps its parent's features, network and rules

## The features

Up to 0.6.0, a warm start extended its parent's features, and moved every weight to its new index. That took 400 lines, and had
four known faults: a newly public column, a newly hidden one and a shared digest lost weights, and values beyond the parent's
quantiles shared one input. With 10% such rows, a warm start had an AUC of .813, and a cold start .843.

Kept rules would need the same translation for every bin. So a warm start now has exactly its parent's features, and a job that
needs others starts cold (`data/fitting/coverage.py`). A column counts as uncovered only if a new fit would cover 1% more of the
rows. Without that comparison, a column of customers or a lost column would make every job cold.
