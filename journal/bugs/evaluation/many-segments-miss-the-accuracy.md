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
