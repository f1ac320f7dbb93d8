# Prometheus alert rules for 12 s slots. They expect the scrape job to be named "cassowary".
groups:
  - name: cassowary
    rules:
      - alert: CassowaryDown
        expr: up{job="cassowary"} == 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} does not answer." }
      - alert: CassowaryRestarting
        expr: resets(process_cpu_milliseconds_total{job="cassowary"}[30m]) >= 3
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has restarted {{ $value }} times in 30 minutes." }
      # A failed scrape must not restart the five minutes.
      - alert: CassowaryNotSynced
        expr: last_over_time(cassowary_synced[3m]) == 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is not synced. Its status page names the cause." }
      - alert: CassowaryFinalityStalled
        expr: floor(cassowary_clock_slot / 32) - cassowary_finalized_epoch > 4
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Finality on {{ $labels.instance }} is {{ $value }} epochs behind." }
      - alert: CassowaryDuplicateKeys
        expr: cassowary_duplicate_validator > 0
        labels: { severity: critical }
        annotations: { summary: "Another node signs for validator {{ $labels.index }} of {{ $labels.instance }}." }
      - alert: CassowaryValidatorsGone
        expr: cassowary_local_validators == 0 and max_over_time(cassowary_local_validators[6h]) > 0
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} had validators, and has none." }
      # After a power loss of the whole network, a quorum ends this wait within slots.
      - alert: CassowaryFenced
        expr: cassowary_local_validators_not_signing{reason="fence"} > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "Validators of {{ $labels.instance }} wait for finality after a reboot, a restore or a move."
          description: "If they are what finality lacks, see \"When a node waits\" for `cassowary keys accept-copy`."
      # Validators without a signing record resume within three epochs.
      - alert: CassowaryValidatorsNotSigning
        expr: sum without (reason) (cassowary_local_validators_not_signing{reason!="pending_deposit"}) > 0
        for: 20m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} validators of {{ $labels.instance }} are not signing." }
      - alert: CassowaryVotesMissed
        expr: >-
          sum without (result) (increase(cassowary_local_votes_total{result="missed"}[1h]))
          / sum without (result) (increase(cassowary_local_votes_total[1h])) > 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The chain lacks {{ $value | humanizePercentage }} of the votes of {{ $labels.instance }}."
      - alert: CassowaryBlockMissed
        expr: increase(cassowary_local_blocks_total{result="missed"}[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "The chain lacks a block of {{ $labels.instance }}. Its status page names the validator." }
      - alert: CassowaryBackfillStalled
        expr: >-
          cassowary_history_complete == 0
          unless increase(cassowary_history_downloaded_bytes_total[15m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} lacks history and downloads none." }
      - alert: CassowaryShareStalled
        expr: >-
          cassowary_history_missing_segments > 0
          unless increase(cassowary_history_downloaded_bytes_total[15m]) > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} finds no holder for {{ $value }} segments." }
      - alert: CassowaryShareBelowStake
        expr: cassowary_history_default_share > 1 / 64 and cassowary_history_share < cassowary_history_default_share
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "--history-share of {{ $labels.instance }} is lower than its stake implies." }
      - alert: CassowaryDiskFilling
        expr: cassowary_disk_remaining_days and cassowary_disk_filling == 1
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} reaches its reserve in {{ $value | humanize }} days." }
      - alert: CassowaryDiskAtReserve
        expr: cassowary_disk_at_reserve == 1
        labels: { severity: critical }
        annotations: { summary: "The disk of {{ $labels.instance }} is at its reserve, and its share has stopped growing." }
      - alert: CassowaryScheduleDiffers
        expr: sum without (cause) (cassowary_peers_other_schedule) > cassowary_peers / 2
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Most peers of {{ $labels.instance }} have another upgrades.toml." }
      - alert: CassowaryMemoryHigh
        expr: process_resident_memory_bytes{job="cassowary"} > cassowary_memory_limit_bytes
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} uses more memory than its validator count allows." }
