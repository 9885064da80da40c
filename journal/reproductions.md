# Replacing the reproduction scripts

**Problem.** `reproductions/` had 178 scripts at 0.3.0, on five cluster harnesses. CI ran five of them and ignored their outcome, so a script
that no longer worked, or that showed its bug again, went unnoticed. 37 had been deleted with their mechanisms, without a check of each.

**Options.**

- *Run them all in CI.* Each needs 4 CPUs for up to 6 minutes, which is hours in total. Many assume commands and rules that 0.4.0 has replaced.
- *Port them all to the checker.* Most show a bug of one component, which a deterministic test shows in milliseconds, for more inputs.
- *Give each scenario one home that can fail.* This was chosen.

**Method.** An independent model, which wrote neither the scripts nor the earlier tests, compared the trigger and the demand that each script states with the
bodies of the tests below. It read the code of the scripts only where that statement did not suffice, and it did not run them. Where a test was missing, it wrote one.
"As strict" means that the test has the script's trigger and demand in the component that had the bug. It does not mean that real processes run.

| Verdict | Meaning | Scripts |
| --- | --- | ---: |
| As strict | An earlier test has the same trigger and demand | 131 |
| New test | No earlier test had them | 16 |
| Limit | The script showed a documented limit or an open defect, and so does the test | 3 |
| Gone | The mechanism no longer exists. The test covers what replaced it. | 20 |
| Weaker | Part of the script has no replacement | 10 |

The reports in [`bugs/`](bugs) still name the scripts. `git show 7cd75187:reproductions/AREA/NAME.py` prints one. A dagger marks those that were deleted before this check.

| Scripts | Verdict | Tests | Note |
| --- | --- | --- | --- |
| `backup/backup-and-restore-under-load`†, `operator/backups-under-faults` | New test | `interrupted_and_failed_backups_lose_nothing_that_a_successful_one_has_confirmed`, `runbook_restores_all_groups_without_a_second_result_or_a_dropped_submission`, `each_group_in_turn_rejoins_from_a_backup_or_from_nothing_without_an_operator` | A limit of the file size stands for the full disk. |
| `backup/damaged-saved-event-stops-events` | As strict | `damaged_line_of_a_backup_stops_no_events` |  |
| `backup/history-skips-epochs-after-refill` | As strict | `slow_download_delays_the_list_and_the_history_but_skips_no_epoch`, `history_answers_only_once_it_has_caught_up` |  |
| `backup/restore-beyond-retention`† | As strict | `gap_is_skipped_if_the_other_groups_have_lost_their_ledgers`, `gateway_returns_its_results_to_groups_that_end_before_its_retention` |  |
| `backup/upgrade-restart-and-join`, `operator/upgrade-generated-traffic`, `operator/upgrade-keeps-stored-data`, `operator/upgrade-and-rotate-with-idle-members`, `operator/upgrade-with-pending-versions` | Weaker | `cluster_resumes_from_the_fixture_of_every_release`, `gateway_continues_the_history_of_every_release_that_has_one`, `history_with_an_abandoned_version_of_every_release_that_has_one_opens` | `scripts/check-lifecycle.py` upgrades real processes of 0.3.0 under load. Those of 0.1.0 and 0.2.0 are only fixtures. |
| `operator/upgrade-and-restore`†, `operator/upgrade-and-confirm-restore`† | New test | `cluster_resumes_from_the_fixture_of_every_release`, `operators_continue_without_a_gateway_that_they_name` | `scripts/check-lifecycle.py` now restores all groups and a gateway from a backup of 0.3.0. `confirm-restore` is gone. |
| `clients/absent-member-empties-highest-band` | As strict | `list_is_stale_while_an_absence_removes_the_band_of_its_min_members` |  |
| `clients/active-timeout-lists-long-ssh-sessions` | As strict | `long_sessions_that_an_active_timeout_cuts_are_no_brute_force` |  |
| `clients/allowlist-ignored-after-restart` | New test | `allowlisted_source_is_not_reported_in_the_first_epoch_after_a_restart` | The earlier test had only the detector, not the gateway's start. |
| `clients/allowlisted-probes-vote-for-prefix` | As strict | `earlier_records_of_an_allowlisted_host_add_to_no_vote` |  |
| `clients/allowlist-ignored-for-vote-lifetime`, `clients/allowlist-removes-neighbour-votes` | As strict | `allowlist_removes_only_the_repeated_votes_of_its_hosts` |  |
| `clients/check-api` | New test | `responses_match_the_openapi_description`, `extreme_numbers_cause_no_server_error_and_select_no_earlier_item`, `sources_are_filtered_ordered_and_paged`, `counts_are_exact_across_flushes_restarts_and_retention` | Filters have fixed cases instead of random ones. |
| `clients/check-consumers` | As strict | `consumers_equal_the_results_after_every_kind_of_restart`, `events_and_history_equal_the_results_under_disk_faults`, `firewall_bouncer_follows_extensions_exemptions_and_restarts`, `bird_announces_and_withdraws_routes` | The real consumers run in tests of their own, without random faults. |
| `clients/check-policies` | New test | `outputs_equal_the_model_under_random_policies_and_exemptions` | `max_entries` has the tests of `full_list.rs`. |
| `clients/check-real-exporters` | Weaker | `softflowd_exports_release_exactly_the_scanners`, `softflowd_biflows_and_other_time_formats_release_exactly_the_scanners`, `pmacct_exports_release_exactly_the_scanners` | The last two are new. No test runs fprobe, or a real exporter with sampling or floods. The script [ran once on 0.4.0](regression-check.md#real-exporters). |
| `clients/collector-certificate-raises-no-alert` | As strict | `counts_of_all_collectors_add_up_across_losses_and_restarts` |  |
| `clients/cumulative-flags-list-long-ssh-sessions` | As strict | `rest_of_a_long_connection_has_no_syn`, `split_connections_have_the_verdict_of_whole_ones` |  |
| `clients/damaged-allowlist-blocks-exempt-host` | As strict | `inverted_bit_changes_no_entry_unnoticed` |  |
| `clients/damaged-history-names-innocent-host`†, `clients/damaged-ledger-entry-is-served`, `core/damaged-entry-is-served` | As strict | `page_that_is_damaged_while_the_database_is_open_is_never_returned` |  |
| `clients/replaced-history-is-not-rebuilt`† | As strict | `history_that_is_damaged_while_in_use_is_rebuilt` |  |
| `clients/dscp-change-lists-closed-ssh-sessions`, `core/link-outage-lists-long-ssh-sessions` | As strict | `sessions_with_a_late_middle_record_are_no_brute_force`, `late_record_removes_a_connection_that_has_counted` |  |
| `clients/events-empty-before-catch-up`, `clients/since-skips-lost-events` | As strict | `lost_event_log_answers_503_until_it_has_the_list_and_then_410` |  |
| `clients/explain-denies-enforced-output` | As strict | `explain_names_the_outputs_that_enforce_an_entry_in_a_dry_run` |  |
| `clients/first-failed-epochs-raise-no-alert` | As strict | `labelled_counters_start_at_zero` | With `deploy/alerts.test.yml`. |
| `clients/fragmented-flood-not-enforced` | As strict | `fragments_of_a_ping_flood_do_not_count_as_reflected_traffic`, `bird_announces_and_withdraws_routes` | The rule for port 0 is compared as text; no packet passes it. |
| `clients/full-disk-keeps-nftables-dropping` | As strict | `nftables_file_that_cannot_be_replaced_still_loses_an_exempt_source` |  |
| `clients/group-clock-skew-raises-no-alert` | New test | `nodes_of_a_group_whose_clocks_are_all_wrong_report_their_skew` |  |
| `clients/hung-disk-freezes-blocklist` | As strict | `list_and_bans_follow_the_results_while_their_writes_hang`, `output_whose_disk_hangs_is_reported_and_stops_no_other` | FIFOs stand for the frozen file system, so the database's writes do not hang. |
| `clients/lost-decisions-end-bans-early` | As strict | `firewall_bouncer_gets_its_extensions_after_a_loss_of_the_sent_bans`, `consumers_equal_the_results_after_every_kind_of_restart` |  |
| `clients/missed-epochs-block-reflector` | As strict | `events_of_missed_epochs_have_the_action_of_all_unexpired_results` |  |
| `clients/no-flows-alert-misses-separate-collector` | As strict | `records_from_before_a_gateways_start_are_no_flows_since_it` | With `deploy/alerts.test.yml`. |
| `clients/quiet-exporter-loses-interval` | As strict | `interval_that_is_announced_every_16_datagrams_survives_a_quiet_period` |  |
| `clients/replaced-event-log-serves-empty-list` | As strict | `file_that_is_replaced_while_in_use_gets_every_listing_again` |  |
| `clients/restart-hides-silent-exporter` | As strict | `exporter_that_is_silent_since_a_restart_keeps_its_metric_series` |  |
| `clients/restart-joins-separate-listings` | As strict | `source_that_expires_and_returns_during_a_stop_has_two_listings` |  |
| `clients/slow-webhook-never-catches-up` | As strict | `reader_of_the_open_events_continues_unless_a_later_event_is_deleted` |  |
| `clients/softflowd-ipfix-marks-results-truncated` | As strict | `numbers_that_include_their_own_records_are_no_loss` |  |
| `clients/stale-nftables-ignores-dry-run` | As strict | `dry_run_or_exemption_reaches_nftables_although_the_list_is_unknown` |  |
| `clients/stream-starts-at-old-results` | As strict | `result_lists_and_streams_wait_for_the_catch_up` |  |
| `clients/unequal-fragmented-flood-only-monitored` | As strict | `direct_flood_has_its_vector_at_any_rate` |  |
| `clients/withdraw-beside-running-gateway` | As strict | `running_gateway_loads_its_routes_again_after_a_withdrawal` |  |
| `clients/withdraw-needs-list-files` | As strict | `withdrawal_ignores_errors_outside_the_blocklist_table` |  |
| `clients/wrong-clock-shortens-nftables-timeouts` | As strict | `nftables_is_loaded_again_once_the_clock_is_synchronized`, `exemption_that_is_added_under_a_wrong_clock_keeps_its_duration` |  |
| `clocks/burst-marks-collector-suspended` | As strict | `burst_that_overflows_the_small_buffer_of_an_idle_listener_names_no_member` |  |
| `clocks/forged-datagram-withholds-epoch` | As strict | `forged_datagram_after_the_first_start_does_not_affect_later_starts`, `listener_whose_exporters_use_no_templates_lacks_none_after_a_restart` |  |
| `clocks/load-shifts-uploads` | Limit | `upload_time_does_not_depend_on_the_duration_of_the_report`, `gateways_upload_the_same_sizes_and_never_early_whatever_their_traffic` | The first is an expected failure. The script measured time, which no test may. |
| `clocks/restart-with-group-behind-stalls-ledger` | As strict | `results_resume_after_a_power_loss_that_leaves_one_groups_clocks_an_hour_behind` |  |
| `core/acknowledged-shares-lost-with-five-voters` | As strict | `acknowledged_shares_survive_two_of_five_voters_of_every_group` |  |
| `core/clock-step-expires-templates`, `core/corrected-clock-drops-running-totals` | As strict | `step_of_the_wall_clock_does_not_reach_the_decoder`, `total_from_before_a_restart_does_not_count_again` |  |
| `core/combined-load`, `core/mixed-load`, `core/paired-faults` | Weaker | `overlapping_faults_on_every_machine_break_no_promise`, `faulty_one_of_four_groups_fails_no_epoch_and_excludes_no_member`, `different_submissions_count_at_most_once` | The extended suite runs the checker on emulated machines, with the same kinds of fault. Only the simulation overlaps them freely. A second copy of a real node now has [two tests](regression-check.md#a-duplicate-of-a-node). |
| `core/contributor-told-it-did-not-submit` | As strict | `submission_has_a_record_after_a_crash_before_its_first_write` |  |
| `core/early-clock-error-blocks-rebuilt-group` | As strict | `group_that_once_started_with_clocks_ahead_returns_from_empty_or_old_disks` |  |
| `core/flood-on-link-loses-votes` | As strict | `flood_names_no_member_while_its_link_carries_the_configured_rate`, `close_does_not_truncate_a_backlog_on_a_working_link` |  |
| `core/forged-record-retires-cloned-collector`, `core/moved-collector-keeps-member-partial` | Gone | `newer_process_replaces_the_running_one_with_its_name` | A name has only one process now. |
| `core/former-voter-cannot-rejoin` | As strict | `former_voter_joins_again_at_a_new_address` |  |
| `core/gateway-clock-outside-certificates` | Limit | `fresh_certificate_tolerates_clock_offset_and_later_expires` | The case of a clock that is 30 days behind is new. |
| `core/gateway-follows-one-wrong-group` | As strict | `two_groups_outvote_a_wall_clock_that_is_as_wrong_as_the_third` |  |
| `core/gateway-hung-disk-stays-healthy` | As strict | `write_that_does_not_end_is_reported_until_it_does` |  |
| `core/group-behind-and-group-down-stall-ledger` | As strict | `group_whose_clocks_are_behind_fails_epochs_on_time_while_another_is_down` |  |
| `core/group-clock-outside-certificates` | As strict | `forward_step_expires_no_certificate_once_consortium_time_refutes_it`, `forward_step_without_open_connections_expires_no_certificate`, `node_whose_clock_may_be_outside_the_certificates_is_out_until_it_is_corrected` | TLS and the cluster are tested apart, except in the checker's round `distant-clocks`. |
| `core/large-packet-loss-fails-epochs` | As strict | `probe_fails_on_a_path_that_drops_large_packets_in_either_direction`, `call_passes_a_second_forwarder_that_no_other_call_has_needed` |  |
| `core/late-spoofed-probes-are-listed` | As strict | `spoofed_probes_that_arrive_late_get_no_vote` |  |
| `core/late-third-group-fails-future-epochs` | As strict | `two_groups_that_start_first_with_clocks_ahead_spend_no_future_epoch` |  |
| `core/ledger-refill-moves-latest-back` | As strict | `database_that_is_damaged_while_in_use_is_refilled_without_a_gap` |  |
| `core/link-backlog-loses-later-votes` | As strict | `overflow_is_a_loss_for_the_scan_window_and_no_window_gap`, `large_overdue_batches_delay_no_later_close` |  |
| `core/lost-datagram-hides-whole-connections` | Gone | `whole_connection_counts_at_once_although_its_last_packets_follow_after_a_gap` | The rule no longer reads losses. |
| `core/lost-vote-stalls-signed-result` | As strict | `group_that_has_lost_its_vote_completes_the_result_that_the_others_have_signed` |  |
| `core/non-voters-keep-discarded-log` | As strict | `learners_follow_voters_that_start_from_old_disks` |  |
| `core/only-exporter-flushes-false-flood` | As strict | `only_exporter_lists_no_steady_sender_whether_its_silent_epochs_are_closed_or_skipped` |  |
| `core/removed-collector-counts-twice` | As strict | `retry_of_a_removed_collector_counts_once` |  |
| `core/reordered-datagrams-truncate-results` | As strict | `reordered_datagrams_are_no_loss` |  |
| `core/restart-in-ledger-delay-skips-event-ids` | Gone | `consumer_ends_with_the_blocklist_through_restarts_failures_and_policy_changes`, `every_epoch_within_the_vote_deadline_may_be_unrecorded` | Ids now jump at every start, and only there. |
| `core/restart-lowers-baselines` | As strict | `lost_long_flows_lower_no_baseline` |  |
| `core/signed-result-is-failed-after-restore`† | As strict | `checkpoint_keeps_a_result_that_only_the_gateways_or_the_third_groups_log_have` |  |
| `core/slow-clock-hides-rollback` | As strict | `clocks_that_are_behind_hide_no_loss_of_certified_submissions` |  |
| `core/staggered-start-keeps-slow-time` | As strict | `group_that_starts_first_with_clocks_behind_keeps_no_other_at_its_time` |  |
| `core/state-changes-after-final` | As strict | `first_answer_after_the_result_has_the_final_state` |  |
| `core/state-of-lagging-gateway` | New test | `state_at_an_isolated_gateway_is_fixed_only_once_it_has_the_result` |  |
| `core/stopped-collector-with-backlog-is-unmarked` | As strict | `collector_that_stops_with_a_backlog_names_the_member` |  |
| `core/suspended-gateway-moves-votes`, `core/suspended-members-move-votes` | As strict | `gateway_whose_clocks_both_stop_briefly_before_a_close_is_marked`, `time_is_uncertain_from_a_suspension_until_a_later_request_is_answered`, `uncertain_time_is_a_loss_of_each_epoch_that_it_touches` |  |
| `core/suspended-nodes-step-gateway-clocks` | As strict | `node_tells_a_suspension_from_a_step_of_its_wall_clock_before_it_reports_the_time`, `node_whose_clocks_both_stop_reports_the_right_time` |  |
| `core/upgrade-lists-steady-low-port-senders`, `operator/upgrade-changes-flood-verdicts` | As strict | `traffic_that_a_version_2_window_lacks_is_learned`, `gre_flood_that_runs_in_the_warm_up_is_learned` | An upgrade now starts a warm-up for all records, so a flood that runs through it is learned. |
| `operator/upgrade-lists-tunnels-with-fixed-start` | As strict | `deltas_that_keep_their_start_are_learned_from_a_new_exporter_and_after_an_upgrade` |  |
| `detection/allowlisted-prefix-lists-spoofed-range` | As strict | `spoofed_range_with_silent_sources_gets_no_vote` |  |
| `detection/flood-from-whole-subnet-lists-no-host` | Limit | `hosts_that_fill_a_subnet_at_equal_rates_look_spoofed` |  |
| `detection/idle-ssh-sessions-are-listed` | As strict | `unsampled_connection_counts_only_with_its_start`, `idle_sessions_of_a_host_that_opens_no_more_are_no_brute_force` |  |
| `detection/intermittent-flood-becomes-usual` | As strict | `flood_that_pauses_repeatedly_is_listed_in_each_of_its_epochs` |  |
| `detection/mixed-floods-exceed-memory-limit` | As strict | `mixed_floods_stay_within_the_limit` |  |
| `detection/separate-syn-record-hides-brute-force` | As strict | `split_brute_force_is_reported_across_epochs` |  |
| `detection/steady-carpet-bombing-becomes-baseline` | As strict | `constant_carpet_bombing_stays_listed_and_excuses_no_later_flood` |  |
| `detection/unclosed-brute-force-is-missed` | As strict | `brute_force_without_fin_or_rst_is_reported_after_the_idle_timeout`, `cut_connection_counts_if_few_of_its_packets_are_large` |  |
| `detection/unused-space-hides-carpet-bombing` | As strict | `packets_to_unused_space_hide_no_carpet_bombing` |  |
| `formats/burst-prolongs-stale-interval` | As strict | `earlier_burst_of_exports_does_not_delay_the_expiry` |  |
| `formats/egress-record-hides-flood` | As strict | `packets_that_are_dropped_before_the_egress_meter_count` |  |
| `formats/flood-has-gap-after-rise`, `formats/flush-period-gives-false-flood`, `formats/uneven-flush-gives-false-flood` | Gone | `steady_traffic_keeps_its_rate_at_any_export_schedule` | Records count at their own times, and no flush period is inferred. |
| `formats/interval-expires-before-second-refresh` | As strict | `time_from_a_restart_or_to_an_extra_announcement_is_no_period` |  |
| `formats/late-port-reuse-shortens-earlier-records`, `formats/short-flood-without-times` | Gone | `record_without_times_covers_the_export_interval` | No active timeout is inferred; the operator sets `export_interval`. |
| `formats/new-flows-taken-for-evicted` | As strict | `new_probes_count_after_other_totals_were_evicted` |  |
| `formats/old-sflow-drops-give-false-flood` | As strict | `steady_drops_do_not_prolong_an_earlier_overload`, `counters_of_two_samplers_with_one_data_source_show_no_drops` |  |
| `formats/parallel-records-give-false-flood` | As strict | `parallel_record_of_another_class_of_service_is_no_continuation` |  |
| `formats/replay-lists-tunnels-of-text-or-later-router`, `formats/replay-spends-warm-up-before-capture` | As strict | `file_starts_at_its_first_export_whatever_the_offset_of_the_recorder`, `file_without_export_times_starts_after_the_inactive_timeout_in_any_order`, `rotated_files_share_an_input_and_a_later_router_gets_its_own` | They check when the warm-up starts, not the votes. |
| `formats/rotated-capture-hides-pulses`, `formats/unequal-timeouts-hide-pulses` | As strict | `pulse_is_listed_on_arrival_and_held_whatever_its_delay`, `rotated_files_share_an_input_and_a_later_router_gets_its_own` |  |
| `formats/separate-capture-inherits-interval` | As strict | `interval_applies_to_other_files_unless_the_capture_was_interrupted` |  |
| `operator/abandon-forks-history`†, `operator/overwritten-proposal-blocks-signing`†, `operator/handover-signature-forks-history`†, `operator/started-abandoned-version-locks-out`†, `operator/restore-before-abandoned-proposal`† | Gone | `rival_proposals_and_empty_disks_fail_no_epoch`, `groups_that_each_sign_the_handover_of_the_other_do_not_fork_the_history` | `--abandon` and `--after` are gone: the ledger orders proposals. |
| `operator/gateway-refuses-cancellation`†, `operator/restore-revives-cancelled-version`† | Gone | `recorded_version_cancels_a_distant_unrecorded_one_unless_that_is_a_handover` | A recorded version cannot be cancelled. |
| `operator/missed-version-waits-for-third-group`†, `operator/version-installed-while-stopped`†, `operator/refused-rotation-before-long-outage`† | Gone | `version_that_is_pending_during_an_outage_governs_no_started_epoch`, `groups_with_old_disks_keep_a_version_that_starts_during_the_outage` | Versions are no longer installed as files. |
| `operator/empty-groups-with-refused-version`† | Gone | `empty_groups_continue_without_a_signed_version_that_no_entry_has_recorded` | No version is refused as late. One that 0.3.0 refused is a known issue. |
| `operator/backup-keeps-refused-version`† | As strict | `backup_withdraws_a_refused_version_and_restores` |  |
| `operator/refused-file-revives-authority`† | As strict | `refused_file_lets_no_revoked_authority_identify_a_server` |  |
| `operator/tools-use-refused-version`† | As strict | `tool_uses_the_accepted_history_without_a_version_that_is_only_installed` |  |
| `operator/handover-beside-running-group`†, `operator/pending-handover-stops-results`† | As strict | `running_operator_hands_over_its_group_and_then_reports_that_it_is_retired` | It checks every epoch, also while the version is pending. |
| `operator/backup-keeps-corrupt-findings` | As strict | `download_replaces_a_damaged_body` |  |
| `operator/backup-omits-open-receipts` | As strict | `open_record_is_saved_without_its_shares_until_it_is_final` |  |
| `operator/backup-omits-retained-results` | As strict | `results_of_the_gateway_fill_gaps_and_are_verified` |  |
| `operator/backup-omits-unsaved-receipts` | As strict | `final_records_that_only_the_api_has_are_saved` |  |
| `operator/collector-with-outdated-file` | New test | `collector_with_an_outdated_file_asks_for_the_current_one_and_accepts_its_keys_with_it` |  |
| `operator/damage-to-running-nodes` | New test | `damage_to_the_databases_of_running_processes_ends_none_and_fails_no_epoch` |  |
| `operator/empty-disk-with-outdated-file` | As strict | `node_with_an_outdated_file_starts_and_accepts_its_certificate_with_the_next_version` |  |
| `operator/gateway-accepts-other-parties` | As strict | `server_of_a_member_completes_only_its_own_handshakes` |  |
| `operator/gateway-without-rotated-key` | As strict | `missing_signing_key_is_critical` |  |
| `operator/group-down-during-rotation` | As strict | `group_that_was_down_during_a_key_rotation_replaces_the_next_lost_group` | The simulation rotates no authority. |
| `operator/node-without-rotated-key` | As strict | `node_without_the_rotated_key_is_unhealthy_and_fails_no_epoch` |  |
| `operator/old-disks-keep-diverged-entries` | As strict | `single_restored_group_waits_for_a_stopped_group_if_the_third_has_old_disks` |  |
| `operator/pending-version-stops-gateway-start` | As strict | `new_version_with_a_shorter_deadline_causes_only_a_warning` |  |
| `operator/procedures-with-faulty-processes` | Weaker | `configuration_change_under_faults_fails_no_epoch_and_leaves_out_no_member`, `guide_deploys_and_changes_a_consortium_without_losing_an_epoch` | The real commands run beside faults only in the checker's rounds `new-version` and `group-and-version`. |
| `operator/readmission-of-removed-member` | New test | `removed_member_contributes_from_its_old_disk_after_its_readmission` | The simulation has no certificates. |
| `operator/resident-memory-grows` | New test | `resident_memory_grows_by_at_most_a_tenth_while_single_processes_are_paused` | It is an expected failure. In one run of a release build, a node had 151 MiB when idle, and 200, 205 and 203 MiB after three periods of pauses. In a later run of a development build, it had 160, 197 and 222 MiB: before, and after two periods. |
| `operator/restart-uses-pending-certificate` | As strict | `key_directory_is_accepted_before_and_after_the_change_of_its_authority` |  |
| `operator/restarts-without-one-gateway`† | As strict | `operators_continue_without_a_gateway_that_they_name`, `each_group_in_turn_rejoins_from_a_backup_or_from_nothing_without_an_operator` | A restore of two groups now needs three operators. |
| `operator/restore-before-rotation-with-failed-epochs`†, `operator/restore-before-version-forks-ledger`†, `operator/restore-drops-pending-version`†, `operator/version-starts-during-restore`† | As strict | `restored_groups_take_a_version_with_the_results_of_the_gateways` |  |
| `operator/restore-ignores-added-member`† | As strict | `restored_groups_wait_for_a_member_that_has_joined_after_the_backup` |  |
| `operator/restore-undoes-signed-version`† | As strict | `restored_groups_keep_a_version_whose_results_are_lost` |  |
| `operator/rollback-before-version-forks-ledger`† | As strict | `groups_with_old_disks_keep_a_version_that_starts_during_the_outage`, `consortium_with_old_disks_rejoins_the_chain_of_its_gateways` |  |
| `operator/restore-before-handover`†, `operator/restore-undoes-revocation`†, `operator/restore-with-changed-parties`† | New test | `restored_groups_keep_a_version_whose_results_are_lost`, `checkpoint_gives_a_lost_group_of_three_a_successor`, `runbook_hands_a_lost_group_of_three_to_a_successor` | `scripts/check-lifecycle.py` now restores all groups from before a handover and a change of all authorities. |
| `operator/restore-from-full-gateway-loses-findings`† | As strict | `restored_consortium_gets_the_findings_that_the_first_uploader_lacks` |  |
| `operator/restore-outruns-upload`† | As strict | `restored_consortium_waits_for_a_slow_upload` |  |
| `operator/restore-skips-results-of-gateways`† | As strict | `two_restored_groups_get_the_results_that_only_the_gateways_retain` |  |
| `operator/rotated-capture-loses-templates` | As strict | `rotated_capture_keeps_the_templates_of_earlier_files` |  |
| `operator/since-skips-events-after-restore` | As strict | `time_in_a_loss_is_refused_after_a_later_loss`, `time_before_a_gap_in_the_backup_is_refused` |  |
| `operator/start-ahead-of-certificates` | As strict | `clock_that_is_corrected_before_the_first_handshake_expires_no_certificate` |  |
| `operator/successor-at-dead-voters-address` | As strict | `node_at_the_address_of_a_dead_one_does_not_answer_for_it` |  |
| `operator/upgrade-drops-permanent-allowlist-entry` | As strict | `stored_forms_of_one_prefix_keep_the_later_expiry` |  |
| `operator/upgrade-loses-scan-window` | As strict | `intake_restores_the_fixture_of_every_release` |  |
| `operator/upgraded-allowlist-has-no-checksum` | As strict | `gateway_reads_the_fixture_of_every_release` |  |
| `operator/voter-changes-with-restarts` | As strict | `raft_group_never_loses_a_committed_record`, `leader_completes_a_change_of_the_voters_that_its_caller_abandoned` | The real commands replace one voter in the guide's test. |

## Tests that had become weaker

| Test | What was lost | Now |
| --- | --- | --- |
| `consumer_ends_with_the_blocklist…` | Ids only had to increase. | They are consecutive, except for exactly one jump at each start. |
| `cut_of_a_limit_is_what_a_built_shard_shows` | Equality had become a tolerance of 40 rows, because the model puts all probes at one position. | The model reads the probes' real positions, and must be equal. The approximation has its own test. |
| `caller_with_a_delayed_link_of_its_own…` | It called every node, so that no forwarder was left, and it passed without its fix. | It calls four of six nodes. |
| Expected failures that were deleted without a successor | The partial list of name servers, the state at an isolated gateway, and three cases of fragments | The first is an expected failure again. Two cases of fragments now pass, and the other two are limits. All four are ordinary tests. |
