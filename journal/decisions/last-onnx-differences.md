# The last five wrong answers in scoring

Each was an expected failure in `tests/known_issues`.

## True written as -1
`predict` refuses a flag column that has -1 and no 1. A graph scored that cell as false, because ONNX has no assertion.

| Option | Result |
|---|---|
| Read -1 as true | Not built. It changes stored models' scores where -1 means unknown |
| Return NaN for the row | Not built. `NaN > threshold` is false, so the alert is lost silently, and nothing names the cause |
| Refuse every -1 | Not built. It fails on tables that `predict` scores |
| **Fail for the batches that `predict` refuses** | Chosen. A `Gather` out of bounds is an error, and ONNX Runtime prints the node's name, which holds the column and the remedy |

The old test sent 1 and -1 in one batch, and expected equal scores. That contradicts `predict`, which warns and scores the -1 as 0.
`test_onnx_refuses_minus_one_where_predict_does` replaces it, with 40 random batches for both kinds of graph.

## Text in no normal form
The graph composed a letter with up to three adjacent marks, and did not reorder them. By reading, it also missed NFD text in which
a mark without a composition precedes one that has one. Changing Python to match the graph would have changed stored scores.

The graph now runs the standard's three steps: a table decomposes, a stable `TopK` reorders, and a `Scan` composes. An `If` skips them
unless a character of the batch can change. `test_onnx_equals_predict_for_text_in_no_normal_form` covers every character that has a
decomposition, with shuffled and added marks. The old case is in `test_onnx_equals_predict_for_any_spelling`.

## A module's float32 graph
Exporting the module as float64 was not built: ONNX Runtime lacks many float64 kernels, so most modules would need a second attempt in
float32. Instead, each node whose operator has such a kernel is widened, and the others keep their float32 inputs. The first
version trusted the exporter's declared types, which omit some values, and mixed types in a `Gemm`; it now infers them.
The old test passes unchanged in `tests/client/onnx/test_verification.py`. A module with GELU keeps a float32 error, within the export's verified tolerance.

## A module of 0.3.0, assigned by position
This is impossible to fix while stored models open. Two revisions with swapped layers can store equal bytes, and each must keep its own scores.
`test_flat_file_without_a_signature_does_not_determine_its_scores` shows both files. An export with `--allow-module` records the names.

## Inherited digests of `ß`
| Option | Result |
|---|---|
| Publish a second digest for each such value | Rejected before: two digests confirm a guessed name |
| Try `ß` for each `ss` | Rejected before: it multiplies chance matches |
| **A warm start always folds `ß`** | Chosen. Buckets now exist, so such a value starts in a bucket, and the job learns it again |

Other digests keep their weights, and stored versions keep their scores. The price is one job that relearns the values with `ß`.
`test_warm_start_from_unfolded_digests_matches_upper_case` replaces the expected failure, and also the test that required those values to keep their digests.

## The oldest supported runtime
The tests ran once with ONNX Runtime 1.20.1, and five failed: it requires the output shapes of a `Scan` body, which 1.32 infers. With
the shapes declared, the tests of rules, spellings and modules pass on both.
