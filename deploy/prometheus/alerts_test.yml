# promtool test rules alerts_test.yml
#
# Each story has a sample a minute, and lists ALL that fires at a given time. So it
# also shows which alerts keep quiet.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: North dies. That is one alert, not one for each node and link.
    interval: 1m
    input_series:
      - {series: 'homeward_peer_heard{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 1 1 0x20}
      - {series: 'homeward_peer_heard{node="witness-1", site="witness", peer="north-1", peer_site="north"}', values: 1 1 0x20}
      - {series: 'homeward_peer_heard{node="witness-1", site="witness", peer="south-1", peer_site="south"}', values: 1x22}
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1 1 0x20}
      - {series: 'up{job="homeward", node="south-1", site="south"}', values: 1x22}
      - {series: 'homeward_shards_standing_in{node="south-1", site="south"}', values: 0 0 48x20}
    promql_expr_test:
      - expr: &firing 'count by (alertname, node, peer_site) (ALERTS{alertstate="firing"})'
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HomewardRegionLost", peer_site="north"}', value: 1}

  - name: North was given up in a salvage, and comes back with its disks.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="south-1", site="south"}', values: 1x5}
      - {series: 'homeward_peers_of_other_generations{node="south-1", site="south"}', values: 0 2x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HomewardOtherGeneration"}', value: 1}

  - name: North is cut off. It hears itself and no owner, and South serves everyone.
    interval: 1m
    input_series:
      - {series: 'homeward_peer_heard{node="north-1", site="north", peer="north-2", peer_site="north"}', values: 1x5}
      - {series: 'homeward_peer_heard{node="north-1", site="north", peer="south-1", peer_site="south"}', values: 0x5}
      - {series: 'homeward_peer_heard{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 0x5}
      - {series: 'homeward_peer_heard{node="witness-1", site="witness", peer="south-1", peer_site="south"}', values: 1x5}
      - {series: 'up{job="homeward", node="witness-1", site="witness"}', values: 1x5}
      - {series: 'homeward_diagnosis_sites{node="north-1"}', values: 1x5}
      - {series: 'homeward_diagnosis_nodes{node="north-1"}', values: 4x5}
      - {series: 'homeward_alarm{node="north-1", runbook="HomewardShardsStopped"}', values: 1x5}
      - {series: 'homeward_diagnosis_sites{node="south-1"}', values: 2x5}
      - {series: 'homeward_diagnosis_nodes{node="south-1"}', values: 3x5}
      - {series: 'homeward_alarm{node="south-1", runbook="HomewardShardsStopped"}', values: 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HomewardRegionLost", peer_site="north"}', value: 1}

  - name: Shards stop twice.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="south-1", site="south"}', values: 1x9}
      - {series: 'homeward_diagnosis_sites{node="south-1"}', values: 3x9}
      - {series: 'homeward_diagnosis_nodes{node="south-1"}', values: 5x9}
      - {series: 'homeward_alarm{node="south-1", runbook="HomewardShardsStopped"}', values: 0 1 1 0 0 1 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="HomewardShardsStopped"}', value: 1}
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="HomewardShardsStopped"}', value: 1}

  - name: One node dies, and stays dead.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 0x40}
      - {series: 'up{job="homeward", node="north-2", site="north"}', values: 1x40}
      - {series: 'homeward_peer_heard{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 0x40}
      - {series: 'homeward_peer_heard{node="south-1", site="south", peer="north-2", peer_site="north"}', values: 1x40}
      - {series: 'homeward_shards_short_of_a_copy{node="north-2", site="north"}', values: 8x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HomewardNodeDown", node="north-1"}', value: 1}
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="HomewardNodeDown", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardShortOfACopy"}', value: 1}

  - name: One owner's clock is disputed.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="south-1", site="south"}', values: 1x5}
      - {series: 'homeward_shards_clock_disputed{node="south-1", site="south"}', values: 0 24x4}
      - {series: 'homeward_shards_clock_disputed{node="south-2", site="south"}', values: 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HomewardClockDisputed", node="south-1"}', value: 1}

  - name: A halt lasts.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="south-1", site="south"}', values: 1x20}
      - {series: 'homeward_diagnosis_sites{node="south-1"}', values: 3x20}
      - {series: 'homeward_diagnosis_nodes{node="south-1"}', values: 5x20}
      - {series: 'homeward_alarm{node="south-1", runbook="HomewardHalted"}', values: 0 1x19}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HomewardHalted"}', value: 1}

  - name: The witness dies.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x5}
      - {series: 'up{job="homeward", node="witness-1", site="witness"}', values: 0x5}
      - {series: 'homeward_peer_heard{node="north-1", site="north", peer="witness-1", peer_site="witness"}', values: 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HomewardWitnessLost", peer_site="witness"}', value: 1}

  - name: The regions are cut apart, and the witness hears both.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x9}
      - {series: 'up{job="homeward", node="south-1", site="south"}', values: 1x9}
      - {series: 'homeward_peer_heard{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 1x9}
      - {series: 'homeward_peer_link_cut{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 1x9}
      - {series: 'homeward_peer_late{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 0x9}
      - {series: 'homeward_peer_heard{node="witness-1", site="witness", peer="north-1", peer_site="north"}', values: 1x9}
      - {series: 'homeward_peer_heard{node="witness-1", site="witness", peer="south-1", peer_site="south"}', values: 1x9}
      - {series: 'homeward_peer_relayed{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 1x9}
      - {series: 'homeward_shards_standing_in{node="south-1", site="south"}', values: 24x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HomewardLinkDown", node="south-1", peer_site="north"}', value: 1}
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="HomewardLinkDown", node="south-1", peer_site="north"}', value: 1}
          - {labels: '{alertname="HomewardWitnessStandingIn"}', value: 1}

  - name: The link between the regions is thin. The direct way is tried again at minute 3.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x15}
      - {series: 'homeward_peer_heard{node="north-1", site="north", peer="south-1", peer_site="south"}', values: 1x15}
      - {series: 'homeward_peer_link_cut{node="north-1", site="north", peer="south-1", peer_site="south"}', values: 0x15}
      - {series: 'homeward_peer_late{node="north-1", site="north", peer="south-1", peer_site="south"}', values: 0x15}
      - {series: 'homeward_peer_relayed{node="north-1", site="north", peer="south-1", peer_site="south"}', values: 1 1 1 0 1 1 1 0x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="HomewardLinkThin", peer_site="south"}', value: 1}
      - expr: *firing
        eval_time: 10m
        exp_samples: []

  - name: South is dead for five minutes, and then needs five more to catch up.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x12}
      - {series: 'homeward_peer_heard{node="north-1", site="north", peer="south-1", peer_site="south"}', values: 0x4 1x7}
      - {series: 'homeward_takeover_election_seconds{node="north-1", site="north"}', values: 0.7x12}
      - {series: 'homeward_takeover_catch_up_seconds{node="north-1", site="north"}', values: 0+3x5 12-3x4 0 0}
      - {series: 'homeward_takeover_catch_up_seconds{node="north-2", site="north"}', values: 0+3x5 12-3x4 0 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="HomewardRegionLost", peer_site="south"}', value: 1}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="HomewardTakeoverSlow"}', value: 1}
      - expr: *firing
        eval_time: 11m
        exp_samples: []

  - name: One disk is slow for a moment, and another stays so.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x5}
      - {series: 'homeward_slow{node="north-1", site="north", cause="disk"}', values: 0 0 0 1 0 0}
      - {series: 'homeward_slow{node="south-2", site="south", cause="disk"}', values: 0 1x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HomewardNodeSidelined", node="south-2"}', value: 1}

  - name: Two nodes are starved, and only one can step aside. Its links look late, and are not.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x9}
      - {series: 'homeward_slow{node="north-1", site="north", cause="cpu"}', values: 1x9}
      - {series: 'homeward_turn_lateness_seconds{node="north-1", site="north"}', values: 0.08x9}
      - {series: 'homeward_turn_lateness_seconds{node="north-2", site="north"}', values: 0.08x9}
      - {series: 'homeward_peer_relayed{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 0x9}
      - {series: 'homeward_peer_late{node="south-1", site="south", peer="north-1", peer_site="north"}', values: 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="HomewardNodeSidelined", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardNodeStarved", node="north-2"}', value: 1}

  - name: Prometheus reaches nobody.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1 0 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 0m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="HomewardUnwatched"}', value: 1}

  - name: The witness fills up fast, while a region's log grows for ever.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="witness-1", site="witness"}', values: 1x30}
      - {series: 'homeward_log_bytes{node="witness-1", site="witness"}', values: 0x10 10+10x19}
      - {series: 'homeward_log_budget_bytes{node="witness-1", site="witness"}', values: 1000x30}
      - {series: 'homeward_log_bytes{node="north-1", site="north"}', values: 0+10x30}
      - {series: 'homeward_log_budget_bytes{node="north-1", site="north"}', values: 0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="HomewardWitnessFillingUp", node="witness-1"}', value: 1}

  - name: The witness has stopped filling, at more than half.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="witness-1", site="witness"}', values: 1x5}
      - {series: 'homeward_log_bytes{node="witness-1", site="witness"}', values: 600x5}
      - {series: 'homeward_log_budget_bytes{node="witness-1", site="witness"}', values: 1000x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HomewardWitnessFillingUp", node="witness-1"}', value: 1}

  - name: One bad minute is a failover.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x9}
      - {series: 'homeward_api_requests_total{op="place", code="ok"}', values: 0+1000x9}
      - {series: 'homeward_api_requests_total{op="place", code="unavailable"}', values: 0 0 500x7}
      - {series: 'homeward_api_request_seconds_count{op="place"}', values: 0+1000x9}
      - {series: 'homeward_api_request_seconds_bucket{op="place", le="0.4"}', values: 0 1000 1500+1000x7}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 7m
        exp_samples: []

  - name: Too much load, for minutes.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x9}
      - {series: 'homeward_api_requests_total{op="place", code="ok"}', values: 0+1000x9}
      - {series: 'homeward_api_requests_total{op="place", code="resource_exhausted"}', values: 0+20x9}
      - {series: 'homeward_line_wait_seconds{node="north-1", site="north"}', values: 0.1x9}
      - {series: 'homeward_line_wait_seconds{node="north-2", site="north"}', values: 0x9}
      - {series: 'homeward_api_request_seconds_count{op="place"}', values: 0+1000x9}
      - {series: 'homeward_api_request_seconds_bucket{op="place", le="0.4"}', values: 0+998x9}
      - {series: 'homeward_turn_seconds_sum{node="north-1", site="north"}', values: 0+55x9}
      - {series: 'homeward_turn_seconds_sum{node="north-2", site="north"}', values: 0+30x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="HomewardBetsRefused"}', value: 1}
          - {labels: '{alertname="HomewardBetsSlow"}', value: 1}
          - {labels: '{alertname="HomewardOverloaded", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardNodeAtItsLimit", node="north-1"}', value: 1}

  - name: Every shard moves and comes back. Later they keep moving.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x110}
      - {series: 'homeward_shards', values: 48x110}
      - {series: 'homeward_shard_events_total{kind="serving"}', values: 0 48 96x57 106+10x50}
    promql_expr_test:
      - expr: *firing
        eval_time: 35m
        exp_samples: []
      - expr: *firing
        eval_time: 100m
        exp_samples:
          - {labels: '{alertname="HomewardOwnersFlapping"}', value: 1}

  - name: north-1 has a bad disk, and north-2 a new one.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x9}
      - {series: 'homeward_sync_seconds_bucket{node="north-1", site="north", le="0.064"}', values: 0+95x9}
      - {series: 'homeward_sync_seconds_bucket{node="north-1", site="north", le="0.256"}', values: 0+100x9}
      - {series: 'homeward_sync_seconds_bucket{node="north-1", site="north", le="+Inf"}', values: 0+100x9}
      - {series: 'homeward_sync_seconds_bucket{node="north-2", site="north", le="0.064"}', values: 0+100x9}
      - {series: 'homeward_sync_seconds_bucket{node="north-2", site="north", le="0.256"}', values: 0+100x9}
      - {series: 'homeward_sync_seconds_bucket{node="north-2", site="north", le="+Inf"}', values: 0+100x9}
      - {series: 'homeward_disk_free_bytes{node="north-1", site="north"}', values: 19x9}
      - {series: 'homeward_disk_size_bytes{node="north-1", site="north"}', values: 100x9}
      - {series: 'homeward_disk_free_bytes{node="north-2", site="north"}', values: 99x9}
      - {series: 'homeward_disk_size_bytes{node="north-2", site="north"}', values: 100x9}
      - {series: 'homeward_disk_full{node="north-1", site="north"}', values: 1x9}
      - {series: 'homeward_disk_full{node="north-2", site="north"}', values: 0x9}
      - {series: 'homeward_log_damaged_entries{node="north-1", site="north"}', values: 3x9}
      - {series: 'homeward_index_damaged_runs{node="north-1", site="north"}', values: 0x9}
      - {series: 'homeward_disk_found{node="north-1", site="north", condition="partly damaged"}', values: 1x9}
      - {series: 'homeward_disk_found{node="north-2", site="north", condition="empty"}', values: 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="HomewardDiskFillingUp", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardDiskFull", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardDiskDamaged", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardDiskSlow", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardDiskWasRepaired", node="north-1"}', value: 1}

  - name: A rotation and an upgrade each missed a node. Time starts at 0, and a day has 86,400 seconds.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x400}
      - {series: 'homeward_certificate_expiry_timestamp_seconds{node="north-1", site="north"}', values: 2500000x400}
      - {series: 'homeward_certificate_expiry_timestamp_seconds{node="north-2", site="north"}', values: 30000000x400}
      - {series: 'homeward_build_info{version="v1"}', values: 1x400}
      - {series: 'homeward_build_info{version="v2"}', values: 1x400}
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="HomewardCertificateExpiring", node="north-1"}', value: 1}
      - expr: *firing
        eval_time: 6h5m
        exp_samples:
          - {labels: '{alertname="HomewardCertificateExpiring", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardMixedVersions"}', value: 1}

  - name: A node drops a client that holds too much memory, once.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x30}
      - {series: 'homeward_api_dropped_for_memory_total{node="north-1", site="north"}', values: 0 0 1x28}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HomewardClientsDropped", node="north-1"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples: []

  - name: For two days nobody looks. A disk fills, a store fails, and backups stop, which a restart does not hide.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x2900}
      - {series: 'homeward_disk_full_in_seconds{node="north-1", site="north"}', values: 2000000x2900}
      - {series: 'homeward_disk_full_in_seconds{node="north-2", site="north"}', values: 3000000x2900}
      - {series: 'homeward_archive_behind_seconds{node="north-1", site="north"}', values: 15+60x2900}
      - {series: 'homeward_archive_behind_seconds{node="south-1", site="south"}', values: 15x2900}
      - {series: 'homeward_archive_damaged_files_total{node="south-1", site="south"}', values: 0x2880 1x20}
      - {series: 'homeward_backup_timestamp_seconds{node="north-1", site="north"}', values: 60x10 0x2890}
    promql_expr_test:
      - expr: *firing
        eval_time: 2890m
        exp_samples:
          - {labels: '{alertname="HomewardDiskRunsOut", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardArchiveBehind", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardArchiveDamaged", node="south-1"}', value: 1}
          - {labels: '{alertname="HomewardBackupOld"}', value: 1}

  - name: A node restarts while its store is away, and both stores have lost evicted volumes.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x30}
      - {series: 'homeward_archive_behind_seconds{node="north-1", site="north"}', values: 900+60x20 0+60x9}
      - {series: 'homeward_diagnosis_sites{node="north-1"}', values: 3x30}
      - {series: 'homeward_diagnosis_nodes{node="north-1"}', values: 5x30}
      - {series: 'homeward_alarm{node="north-1", runbook="HomewardArchiveLost"}', values: 0x20 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="HomewardArchiveBehind", node="north-1"}', value: 1}
      - expr: *firing
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="HomewardArchiveBehind", node="north-1"}', value: 1}
          - {labels: '{alertname="HomewardArchiveLost"}', value: 1}

  - name: Disks go bad in two sites.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x5}
      - {series: 'homeward_diagnosis_sites{node="north-1"}', values: 3x5}
      - {series: 'homeward_diagnosis_nodes{node="north-1"}', values: 5x5}
      - {series: 'homeward_alarm{node="north-1", runbook="HomewardBetsInDoubt"}', values: 0 1x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HomewardBetsInDoubt"}', value: 1}

  - name: Every node is of a release that makes no diagnosis.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x5}
      - {series: 'homeward_ready{node="north-1", site="north"}', values: 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HomewardUnwatched"}', value: 1}

  - name: Every backup has failed from the first.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x2900}
      - {series: 'homeward_backup_timestamp_seconds{node="north-1", site="north"}', values: 0x2900}
    promql_expr_test:
      - expr: *firing
        eval_time: 2890m
        exp_samples:
          - {labels: '{alertname="HomewardNoBackup"}', value: 1}

  - name: An entry rots in both regions.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x5}
      - {series: 'homeward_diagnosis_sites{node="north-1"}', values: 3x5}
      - {series: 'homeward_diagnosis_nodes{node="north-1"}', values: 5x5}
      - {series: 'homeward_alarm{node="north-1", runbook="HomewardNoSoundCopy"}', values: 0 1x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="HomewardNoSoundCopy"}', value: 1}

  - name: Every disk is put back to a snapshot.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x5}
      - {series: 'homeward_diagnosis_sites{node="north-1"}', values: 3x5}
      - {series: 'homeward_diagnosis_nodes{node="north-1"}', values: 5x5}
      - {series: 'homeward_alarm{node="north-1", runbook="HomewardLedgerWentBack"}', values: 0x2 1x2}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="HomewardLedgerWentBack"}', value: 1}

  - name: A node meets a second ledger.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x5}
      - {series: 'homeward_diagnosis_sites{node="north-1"}', values: 3x5}
      - {series: 'homeward_diagnosis_nodes{node="north-1"}', values: 5x5}
      - {series: 'homeward_alarm{node="north-1", runbook="HomewardTwoLedgers"}', values: 0x2 1x2}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="HomewardTwoLedgers"}', value: 1}

  - name: A transfer is stuck, reconciling does not end, an account owes money, and a shard has little room left for more accounts.
    interval: 1m
    input_series:
      - {series: 'up{job="homeward", node="north-1", site="north"}', values: 1x30}
      - {series: 'homeward_oldest_transfer_seconds{node="north-1", site="north"}', values: 0 30 0 30+60x20}
      - {series: 'homeward_shards_reconciling{node="north-1", site="north"}', values: 2x20}
      - {series: 'homeward_diagnosis_sites{node="north-1"}', values: 3x20}
      - {series: 'homeward_diagnosis_nodes{node="north-1"}', values: 5x20}
      - {series: 'homeward_alarm{node="north-1", runbook="HomewardReconcilingInVain"}', values: 0x3 1x20}
      - {series: 'homeward_alarm{node="north-1", runbook="HomewardFundsOnHold"}', values: 1x20}
      - {series: 'homeward_accounts_in_debt{node="north-1", site="north"}', values: 0x3 1x20}
      - {series: 'homeward_shard_fullest_ratio{node="north-1", site="north", of="accounts"}', values: 0.9x20}
      - {series: 'homeward_shard_fullest_ratio{node="north-1", site="north", of="markets"}', values: 0.7x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m30s
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="HomewardMoneyHeldUp"}', value: 1}
          - {labels: '{alertname="HomewardReconciling"}', value: 1}
          - {labels: '{alertname="HomewardReconcilingInVain"}', value: 1}
          - {labels: '{alertname="HomewardFundsOnHold"}', value: 1}
          - {labels: '{alertname="HomewardAccountsInDebt"}', value: 1}
          - {labels: '{alertname="HomewardShardFillingUp"}', value: 1}
