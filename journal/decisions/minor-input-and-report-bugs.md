# Smaller bugs of inputs and reports

Independent model testers suspected these while they examined other bugs.

| Subject | Fix |
|---|---|
| The upper-case suffix `.CSV.GZ` | It is read like `.csv.gz` |
| A PyTorch module with `LazyLinear`, or one that raises `IndexError` | It gives a `ModelError` |
| The accumulated loss of promotions, after an intermediate version was promoted | Corrected, without a test |
| The dashboard's text on screening with two live replicas | Corrected |

## Not examined

These suspicions are neither confirmed nor disproved, and have no test.

| Area | Subjects |
|---|---|
| Files | A roster under an ASCII locale, with `1,500` or with title rows; Hadoop's `.lz4`; `1.085` and version columns beside decimal commas; `+05411.`; a zeroed CSV sector; ONNX memory |
| Python API | The exception types of a closed `Cluster` and of a DataFrame |
| Operation | `status` with a replica of 0.2.0; `BrokenPipeError`; an inline `replicas` table; a helper's certificate that expires during a job |
| Log | An unsynced or skipped checkpoint; late notice of a failed index sync; late notice of a deleted segment on a saturated disk |
| Jobs | An excluded holder that blocks a promotion as absent; wrapping by an unscreened class; `positive_batch_rows = 1` |
