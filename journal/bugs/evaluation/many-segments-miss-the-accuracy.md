# With 32 segments, an AUC missed its accuracy of 0.0002

- **Found by** the seeded test of refinements: 21 of 300 seeds missed, by up to 0.0027.
- **Cause.** All histograms share an update of 4 MiB. Each refinement could add only 2,006 edges, kept all earlier ones, and divided them among all segments.
- **Fix.** A refinement drops the added edges that separate no two classes, and uses seven eighths of the free cells. If shared edges would still be too few, each segment gets its own. There are up to eight refinements.
- **Test.** `test_auc_with_the_most_segments_has_the_usual_error`, `test_segments_with_different_narrow_ranges_have_the_usual_error`.

Misses of any AUC's bound, for clustered scores. In half of the last column's seeds, each segment has its own clusters:

| Variant | Seeds from | 32 empty segments | 32 segments with rows |
|---|---|---|---|
| Half of the free cells, four refinements | 100 | 0 of 60 | 27 of 60 |
| Also merging bins with few rows | 100 | 9 of 40 | 26 of 40 |
| Seven eighths | 1000 | 6 of 300 | 36 of 100 |
| **Seven eighths, eight refinements, and a quarter of the limit for undivided bins** | 2000 | 0 of 300 | 0 of 100 |

A wrong guess: that the number of bins was the limit. Under 900 edges mattered. The limit was how fast the bins narrow, for clusters that are a millionth of a bin wide. No seed needed more than six refinements.

**Cost.** A member of 0.5.0 declines a count in which the segments have their own edges. The result is then the previous count's.

## One member of 0.5.0 prevented every refinement

An independent model tester ran eight members, two of them of 0.5.0, with 24 segments and a feed of nearly equal values. The first refinement already gave each segment its own edges, so the first count was the result.
Its AUC was off by 0.017, and a segment's by 0.43. `max_auc_error` stated that, but 0.5.0 would have refined four times.

The first four refinements now share their edges, and eight may follow. The test is `test_members_that_need_shared_edges_get_an_accurate_auc_before_they_decline`.
With 32 clustered segments and the seeds 4000 to 4149, which had no part in the choice:

| Shared refinements | Misses | Refinements: mean (most) | With members of 0.5.0: worst bound of all rows | Their worst segment's bound: median (worst) |
|---|---|---|---|---|
| Only while they suffice | 0 | 3.6 (8) | .30 | .33 (.50) |
| **Four** | 0 | 4.8 (10) | .006 | .002 (.17) |

Four shared ones within the earlier total of eight missed in 3 of 40 seeds. Two kept the total, but left a bound of .013.
