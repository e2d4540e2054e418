# Alerts for one Homeward cluster, scraped as in prometheus.yml: job "homeward", with
# the labels node and site. A page means that bettors suffer, or will after one more
# failure. A ticket can wait for the morning. Test with: promtool test rules alerts_test.yml
groups:
  - name: homeward
    rules:
      # 1 if any node of a site is heard from another site. Homeward acts on the same
      # fact, whether the site is dead or cut off, and whether or not Prometheus reaches it.
      - record: peer_site:homeward_peer_heard:max
        expr: |
          max by (peer_site) (
            homeward_peer_heard{peer_site="north", site!="north"}
            or homeward_peer_heard{peer_site="south", site!="south"}
            or homeward_peer_heard{peer_site="witness", site!="witness"}
          )

      # How long the other region would need if this one failed now. Elections run side by
      # side, but all shards fetch their logs from the witness.
      - record: site:takeover_seconds:sum
        expr: |
          max by (site) (homeward_takeover_election_seconds{site!="witness"}) + sum by (site) (homeward_takeover_catch_up_seconds)

      # Each node makes the diagnosis of homeward status from the nodes that it reaches. One that is
      # cut off sees no owner at all, so believe those that reach the most sites, and then the most nodes.
      - record: node:homeward_diagnosis_nodes:rank
        expr: 1000 * homeward_diagnosis_sites + homeward_diagnosis_nodes
      - record: runbook:homeward_alarm:max
        expr: |
          max by (runbook) (
            homeward_alarm and on (node) node:homeward_diagnosis_nodes:rank == scalar(max(node:homeward_diagnosis_nodes:rank))
          )

      - alert: HomewardShardsStopped
        expr: runbook:homeward_alarm:max{runbook="HomewardShardsStopped"} == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Some shards take no bets.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardshardsstopped

      - alert: HomewardRegionLost
        expr: peer_site:homeward_peer_heard:max{peer_site!="witness"} == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No other site hears {{ $labels.peer_site }}. Restart nothing."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardregionlost

      - alert: HomewardOtherGeneration
        expr: max(homeward_peers_of_other_generations) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Nodes of two generations are running. Those that were given up may be taking bets."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardothergeneration

      # Half spent, or on course to be spent within two hours.
      - alert: HomewardWitnessFillingUp
        expr: |
          homeward_log_bytes{site="witness"} / homeward_log_budget_bytes > 0.5
          or
          homeward_log_bytes{site="witness"} / homeward_log_budget_bytes
            and predict_linear(homeward_log_bytes[10m], 2 * 3600) > homeward_log_budget_bytes
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has spent {{ $value | humanizePercentage }} of its budget, and bets stop when it is all spent."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardwitnessfillingup

      - alert: HomewardBetsRefused
        expr: |
          sum(rate(homeward_api_requests_total{op="place", code=~"unavailable|resource_exhausted"}[1m]))
            / sum(rate(homeward_api_requests_total{op="place"}[1m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of attempts to bet end undecided."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardbetsrefused

      # The Go SDK holds back what a node has no credit for, so an overload may show no refusals.
      - alert: HomewardOverloaded
        expr: avg_over_time(homeward_line_wait_seconds[1m]) > 0.05
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is offered more than it can have decided, so bets are waiting."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardoverloaded

      # The window is shorter than the wait, so that one failover pages nobody.
      - alert: HomewardBetsSlow
        expr: |
          1 - sum(rate(homeward_api_request_seconds_bucket{op="place", le="0.4"}[1m]))
            / sum(rate(homeward_api_request_seconds_count{op="place"}[1m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of bets wait more than 400 ms."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardbetsslow

      # An owner that is outvoted hands over within seconds. This is for when none can.
      - alert: HomewardClockDisputed
        expr: homeward_shards_clock_disputed > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No majority agrees with the clock of {{ $labels.node }}, so bets with a deadline are undecided on {{ $value }} shards."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardclockdisputed

      # A halt is somebody's decision, but it stops every bet. Silence this for one that is planned.
      - alert: HomewardHalted
        expr: runbook:homeward_alarm:max{runbook="HomewardHalted"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Shards are halted, and reject every bet.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardhalted

      # A region that is lost has an alert of its own, and could not take over at all.
      - alert: HomewardTakeoverSlow
        expr: |
          site:takeover_seconds:sum > 10
            unless on () peer_site:homeward_peer_heard:max{peer_site!="witness"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "If {{ $labels.site }} failed now, the other region would need {{ $value | humanizeDuration }} to take over."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardtakeoverslow

      - alert: HomewardUnwatched
        expr: absent(up{job="homeward"} == 1) or (count(homeward_ready) unless count(homeward_alarm))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Prometheus gets a diagnosis from no node, so other alerts cannot fire."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardunwatched

      - alert: HomewardWitnessLost
        expr: peer_site:homeward_peer_heard:max{peer_site="witness"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Neither region hears the witness, so neither could take over from the other."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardwitnesslost

      # A whole site has an alert of its own.
      - alert: HomewardNodeDown
        expr: |
          up{job="homeward"} == 0
            unless on (site) label_replace(peer_site:homeward_peer_heard:max == 0, "site", "$1", "peer_site", "(.*)")
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not answer."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardnodedown

      # Frames go round a cut, so the peer may still be heard, and nothing else would show it.
      - alert: HomewardLinkDown
        expr: |
          homeward_peer_link_cut == 1
            and on (peer) label_replace(up{job="homeward"} == 1, "peer", "$1", "node", "(.*)")
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has no direct link to {{ $labels.peer }}, which is running."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardlinkdown

      # Nodes may come and go on a link that carries only some of them, so look back a little.
      # A link that was cut has the alert above, and a starved node makes all its links look late.
      - alert: HomewardLinkThin
        expr: |
          count by (site, peer_site) (
            avg_over_time(homeward_peer_relayed[3m]) + avg_over_time(homeward_peer_late[3m]) > 0.5
              unless avg_over_time(homeward_peer_link_cut[3m]) > 0.5
              unless on (node) homeward_slow{cause="cpu"} == 1
              unless on (peer) label_replace(homeward_slow{cause="cpu"} == 1, "peer", "$1", "node", "(.*)")
          )
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The link from {{ $labels.site }} to {{ $labels.peer_site }} is too thin or too late for its traffic."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardlinkthin

      - alert: HomewardWitnessStandingIn
        expr: |
          sum(homeward_shards_standing_in) > 0
            unless on () peer_site:homeward_peer_heard:max == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Shards whose second copy is at the witness, though both regions are up: {{ $value }}."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardwitnessstandingin

      - alert: HomewardShortOfACopy
        expr: sum(homeward_shards_short_of_a_copy) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Shards that lack a copy: {{ $value }}. Restart nothing."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardshortofacopy

      # A failover or a rolling restart moves as many, but does not go on for half an hour.
      - alert: HomewardOwnersFlapping
        expr: sum(increase(homeward_shard_events_total{kind="serving"}[10m])) > max(homeward_shards)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Shards keep changing owner."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardownersflapping

      - alert: HomewardNodeAtItsLimit
        expr: rate(homeward_turn_seconds_sum[1m]) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }}'s loop is at work {{ $value | humanizePercentage }} of the time."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardnodeatitslimit

      # This is for when no other node is much better. Otherwise it steps aside, which has its own alert.
      - alert: HomewardNodeStarved
        expr: avg_over_time(homeward_turn_lateness_seconds[1m]) > 0.05 unless on (node) homeward_slow == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is short of CPU, and runs {{ $value | humanizeDuration }} late."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardnodestarved

      - alert: HomewardDiskSlow
        expr: histogram_quantile(0.99, rate(homeward_sync_seconds_bucket[1m])) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "One in a hundred syncs on {{ $labels.node }} takes more than 100 ms."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewarddiskslow

      - alert: HomewardNodeSidelined
        expr: homeward_slow == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is much slower than its peers ({{ $labels.cause }}), so it has given up its shards and its clients."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardnodesidelined

      - alert: HomewardDiskFillingUp
        expr: homeward_disk_free_bytes / homeward_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its disk left."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewarddiskfillingup

      - alert: HomewardDiskFull
        expr: homeward_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} is full, and bets that need it are refused."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewarddiskfull

      - alert: HomewardDiskDamaged
        expr: homeward_log_damaged_entries + homeward_index_damaged_runs > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has found damage on its disk, and has yet to mend it."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewarddiskdamaged

      # Damage that a peer can mend is gone in seconds.
      - alert: HomewardNoSoundCopy
        expr: runbook:homeward_alarm:max{runbook="HomewardNoSoundCopy"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Entries are damaged, and no node that answers has a sound copy.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardnosoundcopy

      - alert: HomewardDiskWasRepaired
        expr: homeward_disk_found{condition!~"intact|empty"}
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} found its disk {{ $labels.condition }}."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewarddiskwasrepaired

      - alert: HomewardDiskRunsOut
        expr: homeward_disk_full_in_seconds{site!="witness"} < 30 * 86400
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} will be full in {{ $value | humanizeDuration }}."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewarddiskrunsout

      - alert: HomewardArchiveBehind
        expr: homeward_archive_behind_seconds > 600
        for: 5m
        # A node that restarts while its store is away can count only from its start.
        keep_firing_for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The store of {{ $labels.node }} is {{ $value | humanizeDuration }} behind."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardarchivebehind

      - alert: HomewardArchiveDamaged
        expr: increase(homeward_archive_damaged_files_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has found files changed or lost in its store."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardarchivedamaged

      - alert: HomewardArchiveLost
        expr: runbook:homeward_alarm:max{runbook="HomewardArchiveLost"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Neither store is seen to have volumes that have left the disks.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardarchivelost

      - alert: HomewardBetsInDoubt
        expr: runbook:homeward_alarm:max{runbook="HomewardBetsInDoubt"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The nodes cannot show that every answered bet still has a copy. Erase no disk.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardbetsindoubt

      - alert: HomewardLedgerWentBack
        expr: runbook:homeward_alarm:max{runbook="HomewardLedgerWentBack"} == 1
        labels: {severity: page}
        annotations:
          summary: The archive has entries that the ledger has lost.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardledgerwentback

      - alert: HomewardTwoLedgers
        expr: runbook:homeward_alarm:max{runbook="HomewardTwoLedgers"} == 1
        labels: {severity: page}
        annotations:
          summary: A node has stopped, to keep committed records that an owner contradicts. Erase no disk.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardtwoledgers

      # A node forgets its last backup when it restarts, so this rule remembers its own value.
      - record: cluster:homeward_backup_timestamp_seconds:max
        expr: max(max_over_time(homeward_backup_timestamp_seconds[14d]) > 0 or last_over_time(cluster:homeward_backup_timestamp_seconds:max[1d]))

      - alert: HomewardBackupOld
        expr: time() - cluster:homeward_backup_timestamp_seconds:max > 2 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The last backup began {{ $value | humanizeDuration }} ago."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardbackupold

      - alert: HomewardNoBackup
        expr: count(homeward_backup_timestamp_seconds) unless cluster:homeward_backup_timestamp_seconds:max
        for: 2d
        labels: {severity: ticket}
        annotations:
          summary: No backup of this cluster is known to have succeeded.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardnobackup

      - alert: HomewardCertificateExpiring
        expr: homeward_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate on {{ $labels.node }} runs out within 30 days."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardcertificateexpiring

      - alert: HomewardClientsDropped
        expr: increase(homeward_api_dropped_for_memory_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has closed connections whose clients held too much memory."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardclientsdropped

      - alert: HomewardMixedVersions
        expr: count(count by (version) (homeward_build_info)) > 1
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "Nodes run {{ $value }} different builds."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardmixedversions

      - alert: HomewardMoneyHeldUp
        expr: max(homeward_oldest_transfer_seconds) > 60
        labels: {severity: page}
        annotations:
          summary: "Customers' money has been on its way between two shards for {{ $value | humanizeDuration }}."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardmoneyheldup

      - alert: HomewardAccountsInDebt
        expr: sum(homeward_accounts_in_debt) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} funded accounts owe money, and are frozen."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardaccountsindebt

      - alert: HomewardShardFillingUp
        expr: max by (of) (homeward_shard_fullest_ratio) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A shard has {{ $value | humanizePercentage }} of the {{ $labels.of }} that it may."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardshardfillingup

      - alert: HomewardReconciling
        expr: sum(homeward_shards_reconciling) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The funds of {{ $value }} shards have yet to agree, so funded bets and withdrawals are undecided."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardreconciling

      - alert: HomewardReconcilingInVain
        expr: runbook:homeward_alarm:max{runbook="HomewardReconcilingInVain"} == 1
        labels: {severity: page}
        annotations:
          summary: Shards have compared all that they can read, and their funds still differ.
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardreconcilinginvain

      - alert: HomewardFundsOnHold
        expr: runbook:homeward_alarm:max{runbook="HomewardFundsOnHold"} == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Nothing is staked or withdrawn until homeward books resend has been run."
          runbook_url: https://github.com/kestrel-odds/homeward/blob/main/docs/runbooks.md#homewardfundsonhold
