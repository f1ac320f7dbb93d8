# Prometheus alert rules for a separate signer and its nodes, beside alerts.yml. Scrape the signer's --api in the
# job "cassowary" too, so that CassowaryDown and CassowaryDuplicateKeys cover it.
groups:
  - name: cassowary-signer
    rules:
      - alert: CassowarySignerUnreachable
        expr: cassowary_signer_connected == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has no connection to its signer. Its log names the cause." }
      # Validators without a signing record resume within three epochs.
      - alert: CassowarySignerNotSigning
        expr: sum without (reason) (cassowary_signer_validators_not_signing{reason!="pending_deposit"}) > 0
        for: 20m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} validators of {{ $labels.instance }} are not signing. Its status names the reason." }
      - alert: CassowarySignerWithoutSpareNode
        expr: cassowary_signer_current_nodes < 2
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has {{ $value }} current nodes." }
      - alert: CassowarySignerUpgradesDiffer
        expr: cassowary_signer_nodes_with_other_upgrades > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} nodes of {{ $labels.instance }} have another upgrades.toml, and get no signature once it applies." }
