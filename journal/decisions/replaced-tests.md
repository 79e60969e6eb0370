# Ten replaced tests, and their successors

**Problem.** Ten tests left the suite after 0.4.0 without an entry in the journal. `git log -S` gave the commit of each, and the old
body was compared with its successor's.

| Removed test | Commit | Successor | Outcome |
|---|---|---|---|
| `test_cold_start_must_not_lose_a_column` | ba321c91 | `test_replaced_column_has_one_verdict` | Stricter: it checks three verdicts, and the old test only the first |
| `test_same_fit_finds_a_pattern_of_200_transactions` | 33c7cf8d | `test_sums_do_not_reveal_the_values_of_a_row_with_200_copies` | The same computation, now a strict expected failure. It fails the suite if the fit no longer finds the pattern, so it is still the control |
| `test_greeting_has_the_fields_from_which_a_member_of_protocol_1_reports_the_mismatch` | d399279b | `test_party_without_the_headers_exchanges_no_message` | Obsolete: such a member is refused in the handshake and gets no greeting |
| `test_other_protocol_is_refused_with_both_versions_whatever_its_fields` | d399279b | `test_clients_and_servers_have_separate_protocols` | Ported: the refusal names both releases, and precedes any field |
| `test_replica_exchanges_no_message_with_another_protocol` | d399279b | `test_party_without_the_headers_exchanges_no_message`, for the role `replica` and both directions | Ported. It uses real connections, but no longer a replica process. The check is in the transport, which every connection of a replica passes |
| `test_only_a_final_version_submits_a_trim_to_the_trainer_thread` | 88e4b942 | `test_only_a_final_version_submits_a_trim_to_a_thread` | Renamed, because each model now has its own trainer thread |
| `test_onnx_equals_predict_for_text_that_is_neither_nfc_nor_nfd` | 23d4db49 | `test_onnx_equals_predict_for_text_in_no_normal_form` | An expected failure that was fixed. The successor tries every decomposable character |
| `test_onnx_scores_true_that_is_written_as_minus_one_as_true` | 23d4db49 | `test_onnx_refuses_minus_one_where_predict_does` | An expected failure that became an error with a remedy, in both `predict` and ONNX |
| `test_warm_start_keeps_digests_of_unfolded_texts` | 23d4db49 | `test_warm_start_from_unfolded_digests_matches_upper_case` | The same scenario. Texts with a sharp s now get a new index, and all others keep theirs |
| `test_version_without_a_signature_keeps_its_scores_after_layers_are_reordered` | 23d4db49 | `test_flat_file_without_a_signature_does_not_determine_its_scores` | An expected failure that was shown impossible: two revisions of a module store equal bytes |

Each scenario is covered or can no longer occur, so none was restored.

## Tests changed since 84a5af00

An independent model tester compared each changed test with its earlier form.

| Test | Successor or change | Verdict |
|---|---|---|
| `test_url_is_refused_as_an_output` | `test_url_of_another_store_is_refused_as_an_output` | As strict; `s3://` is now valid |
| `test_nothing_is_delivered_after_an_invalid_fragment` | `test_nothing_is_delivered_after_an_invalid_frame` | As strict, for the new frames |
| `test_revoked_second_key_stays_refused_with_an_outdated_roster` | `test_revoked_later_key_stays_refused_with_an_outdated_roster` | Stricter, and no longer an expected failure |
| `test_current_roster_needs_no_declaration_after_a_revocation` | `test_declared_request_is_admitted_after_a_revocation_and_renews_without_the_declaration` | The behavior changed, with an upgrade step |
| `test_replay_of_an_older_update_is_superseded` | It needs two newer updates | As strict as the new promise |
| `test_restarted_member_replaces_an_update_whose_upload_was_lost` | It expects the leader's route twice | As strict |
| Two refusals of table formats in `test_sources.py` | They accepted either of two messages | Looser, so each case now requires one |
| `test_elections_end_with_declining_and_silent_members` | It runs 12 of 40 seeds, and is no longer an expected failure | Looser |
| `test_offsets_on_many_lookup_weights_stay_within_the_margin` | The padded attack may keep 0.9 of its weight instead of 0.5, and keeps 0.64 | Looser in that added check. The AUC limit is that of the earlier expected failure |

## Restored since

| Test | Now |
|---|---|
| `test_elections_end_with_declining_and_silent_members` | 40 seeds again. All pass |
| The two seeded tests of `tests/member/test_job_sequences.py` | 9 and 6 seeds again. All pass |
| `test_offsets_on_many_lookup_weights_stay_within_the_margin` | Every attack must keep under 0.5 of its weight again, since [the pull vector is secret](margin-with-lookup-columns.md#the-padded-attack-with-a-small-reference) |

These stay as they are:

| Test | Why |
|---|---|
| `test_job_on_a_slow_link_keeps_its_leader_only_with_flow_control` | Only its control searches for a seed. The job with flow control must pass on that seed and on the original one |
| `test_scores_of_the_pattern_do_not_oscillate_in_a_warm_start` | The largest change of seeds 0 to 4 is .31 to .38, against the old limit of .3. A least refinement gain of 30 instead of 10 leaves .31 on one seed, and a row's limit of 1 instead of 3.5 leaves .19 to .36 |
| `test_noise_costs_a_boosted_job_little_auc_with_250_fixed_prices`, an expected failure | The noise costs .0055 to .0073 on seeds 0 to 2, and .004 to .010 without screening. So no weight causes it |
