# Each alert has a runbook in docs/alerts.md. After a change: promtool test rules alerts_test.yml
groups:
  - name: deaddrop
    rules:
      - alert: DeaddropStalled
        expr: |
          max by (position) (deaddrop_open_round) - max by (position) (max_over_time(deaddrop_last_good_round[10m])) > 4
          and max by (position) (deaddrop_open_round - deaddrop_first_round) > 4
        labels: {severity: page}
        annotations:
          summary: "Three rounds in a row have failed at position {{ $labels.position }}."
          runbook: docs/alerts.md#deaddropstalled
      - alert: DeaddropNoMajority
        expr: max by (position) (deaddrop_majority) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The ledger of position {{ $labels.position }} has no majority."
          runbook: docs/alerts.md#deaddropnomajority
      - alert: DeaddropNoGateway
        expr: >-
          count by (position) (deaddrop_majority{position="1",role="replica"} == 1)
          unless count by (position) (deaddrop_majority{role="gateway"} == 1 unless deaddrop_out_of_service == 1 unless deaddrop_cut_off == 1)
          or (
            sum by (position) (deaddrop_uploads) == 0
            and sum by (position) (max_over_time(deaddrop_uploads[1d])) >= 100
            and max by (position) (deaddrop_open_round) - max by (position) (deaddrop_last_good_round) <= 2
          )
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No gateway in service works, so no client gets into a round."
          runbook: docs/alerts.md#deaddropnogateway
      - alert: DeaddropNoMetrics
        expr: absent(deaddrop_open_round)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No node can be scraped, so no other alert can fire."
          runbook: docs/alerts.md#deaddropnometrics
      - alert: DeaddropLedgerAtRisk
        expr: sum by (position) (deaddrop_majority{role="replica"}) == ceil(max by (position) (deaddrop_ledger_replicas) / 2)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The ledger of position {{ $labels.position }} cannot lose another replica."
          runbook: docs/alerts.md#deaddropledgeratrisk
      - alert: DeaddropRoundsAborting
        expr: max by (position) (increase(deaddrop_rounds_total{outcome="aborted"}[30m])) > 2.5
        labels: {severity: ticket}
        annotations:
          summary: "Three or more rounds have aborted in half an hour."
          runbook: docs/alerts.md#deaddroproundsaborting
      - alert: DeaddropRoundsSlow
        expr: max by (position) (deaddrop_moment_seconds{moment="replied"} > ignoring (moment) deaddrop_period_seconds / 2)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Replies leave position {{ $labels.position }} over half a period after the deadline."
          runbook: docs/alerts.md#deaddroproundsslow
      - alert: DeaddropBackupWorkers
        expr: sum by (position) (increase(deaddrop_backup_requests_total[15m])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Workers of position {{ $labels.position }} keep acting as backups for a slow worker."
          runbook: docs/alerts.md#deaddropbackupworkers
      - alert: DeaddropNodeDown
        expr: up{job="deaddrop"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/alerts.md#deaddropnodedown
      - alert: DeaddropNodeNotReady
        expr: deaddrop_ready == 0 and on (position) max by (position) (deaddrop_majority) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has not caught up."
          runbook: docs/alerts.md#deaddropnodenotready
      - alert: DeaddropRenewalMissed
        expr: deaddrop_certificate_expiry_timestamp_seconds - time() < 5 * 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} has not been renewed for two days."
          runbook: docs/alerts.md#deaddroprenewalmissed
      - alert: DeaddropCertificateExpiring
        expr: deaddrop_certificate_expiry_timestamp_seconds - time() < 48 * 3600
        labels: {severity: page}
        annotations:
          summary: "The certificate of {{ $labels.node }}, or of its issuer, expires within two days."
          runbook: docs/alerts.md#deaddropcertificateexpiring
      - alert: DeaddropEditionDue
        expr: max by (position) (deaddrop_configuration_expiry_timestamp_seconds) - time() < 90 * 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "The network configuration expires within 90 days."
          runbook: docs/alerts.md#deaddropeditiondue
      - alert: DeaddropConfigurationExpiring
        expr: max by (position) (deaddrop_configuration_expiry_timestamp_seconds) - time() < 40 * 24 * 3600
        labels: {severity: page}
        annotations:
          summary: "The network configuration expires within 40 days, and clients will then send no messages."
          runbook: docs/alerts.md#deaddropconfigurationexpiring
      - alert: DeaddropEditionStale
        expr: deaddrop_newest_edition < on (position) group_left max by (position) (deaddrop_newest_edition)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} lacks the newest edition."
          runbook: docs/alerts.md#deaddropeditionstale
      - alert: DeaddropClockSkew
        expr: abs(deaddrop_clock_skew_seconds) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.node }} is off by over a second."
          runbook: docs/alerts.md#deaddropclockskew
      - alert: DeaddropDiskFilling
        expr: deaddrop_disk_headroom_ratio < 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.node }} has less free space than the node needs."
          runbook: docs/alerts.md#deaddropdiskfilling
      - alert: DeaddropDiskFull
        expr: max_over_time(deaddrop_disk_full[10m]) == 1
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} is too full for more uploads."
          runbook: docs/alerts.md#deaddropdiskfull
      - alert: DeaddropDataLost
        expr: deaddrop_lost_files > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} lacks replies or boards of which no worker has a copy."
          runbook: docs/alerts.md#deaddropdatalost
      - alert: DeaddropGatewaysFull
        expr: sum by (position) (deaddrop_clients) / sum by (position) (deaddrop_connection_slots unless deaddrop_out_of_service == 1) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 80% of the gateways' connection slots are in use."
          runbook: docs/alerts.md#deaddropgatewaysfull
      - alert: DeaddropNetworkFull
        expr: >-
          sum by (position) (deaddrop_uploads) / max by (position) (deaddrop_capacity) > 0.9
          or sum by (position) (increase(deaddrop_refused_full_total[2m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Clients are being refused as full, or over 90% of the capacity is in use."
          runbook: docs/alerts.md#deaddropnetworkfull
      - alert: DeaddropClientsShed
        expr: max by (position) (deaddrop_shed_ratio) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The position is overloaded, and tells some clients to sit out each round."
          runbook: docs/alerts.md#deaddropclientsshed
      - alert: DeaddropUploadsLeftOut
        expr: max by (position) (increase(deaddrop_left_out_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A round committed without some uploads that reached a gateway in time."
          runbook: docs/alerts.md#deaddropuploadsleftout
      - alert: DeaddropDatagramsDropped
        expr: increase(deaddrop_datagrams_dropped_total[2m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The kernel of {{ $labels.node }} keeps dropping datagrams."
          runbook: docs/alerts.md#deaddropdatagramsdropped
      # A position whose table servers have all died exports nothing, so the first clause remembers that it had some.
      - alert: DeaddropTableDown
        expr: count by (position) (max_over_time(deaddrop_table_served[1d])) unless max by (position) (deaddrop_table_served) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "No table server of position {{ $labels.position }} serves, so no waiting answer can be read."
          runbook: docs/alerts.md#deaddroptabledown
      - alert: DeaddropReadsRefused
        expr: >-
          sum by (position) (increase(deaddrop_table_reads_total{outcome="refused"}[5m]))
          / sum by (position) (increase(deaddrop_table_reads_total[5m])) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The table servers of position {{ $labels.position }} refuse over a tenth of the reads."
          runbook: docs/alerts.md#deaddropreadsrefused
      - alert: DeaddropDeskMissing
        expr: max by (position) (deaddrop_table_blocks and deaddrop_table_served == 1) < max by (position) (deaddrop_table_desks)
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "A listed desk has no block in the table of position {{ $labels.position }}."
          runbook: docs/alerts.md#deaddropdeskmissing
