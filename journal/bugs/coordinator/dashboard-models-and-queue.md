# The dashboard assumed one model without a queue

- **Found by:** an independent model tester.
- **Symptom:** The replicas' table, also that of `fedauc status`, gave the default model's version without its name. A
  queued job took the main page from the running one. A model's row had the AUC of a refused version beside the promoted
  version. Jobs before the last 50 vanished, and an unused model `default` was listed.
- **Cause:** `ReplicaStatus` had one version, the page selected the highest job ID, and a queued job's reason was taken
  from the leader, which sent it only for the newest job.
- **Fix:** `ReplicaStatus.model_versions` has each model's version. The page selects the running training job, or else the
  last that ended. Any replica gives a queued job's reason. The table of models is always shown, with the promotion and
  the version of each AUC. The jobs have pages.
- **Cost:** One name and number per model in each status.
- **Test:** `test_browser.py` and `test_view.py` in `tests/coordinator/dashboard`, and `jobs/test_named_models.py`.
