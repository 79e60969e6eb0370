# The Python API read a string as a list of one-letter names

- **Found by** a model's review (`columns`), and a search of `fedauc.api` for the same mistake (the others).
- **Cause.** A `str` is a `Sequence[str]`, so neither the code nor a type checker objected.

| Argument | Symptom | Fix |
|---|---|---|
| `extend_consent`: `columns`, `findings` | Single letters in consent.toml; "unknown finding 'v'" | A string is one name |
| `kept_columns` | Columns named by single letters were kept, or reported missing | The same |
| `allowed_modules` | Any substring was allowed and imported. `save_model` wrote one flat tensor | The same |
| Lists of `JobSpec.features` | Refused, but sometimes with "column 'e' is listed twice" | Refused as in a job file, with the field's name |

- **Test.** `tests/client/test_api.py`.
- **Cost.** None. Letters that were already stored stay in consent.toml until its owner removes them.
