# Samples are one round apart.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: "DeaddropStalled: the third failed round fires it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_open_round{node="worker0.p2",role="worker",position="2"}', values: 100+1x20}
      - {series: 'deaddrop_first_round{node="worker0.p2",role="worker",position="2"}', values: 1+0x20}
      - {series: 'deaddrop_last_good_round{node="worker0.p2",role="worker",position="2"}', values: 99+1x10 109+0x9}
    alert_rule_test:
      - {alertname: DeaddropStalled, eval_time: 5m}
      - {alertname: DeaddropStalled, eval_time: 6m30s}
      - alertname: DeaddropStalled
        eval_time: 7m
        exp_alerts:
          - exp_labels: {position: "2", severity: "page"}
            exp_annotations: {summary: "Three rounds in a row have failed at position 2.", runbook: "docs/alerts.md#deaddropstalled"}
  - name: "DeaddropStalled: a node that keeps restarting does not hide it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_open_round{node="worker0.p2",role="worker",position="2"}', values: 100+1x20}
      - {series: 'deaddrop_first_round{node="worker0.p2",role="worker",position="2"}', values: 100+1x20}
      - {series: 'deaddrop_last_good_round{node="worker0.p2",role="worker",position="2"}', values: 0+0x20}
      - {series: 'deaddrop_open_round{node="replica0.p2",role="replica",position="2"}', values: 100+1x20}
      - {series: 'deaddrop_first_round{node="replica0.p2",role="replica",position="2"}', values: 100+0x20}
      - {series: 'deaddrop_last_good_round{node="replica0.p2",role="replica",position="2"}', values: 0+0x20}
    alert_rule_test:
      - {alertname: DeaddropStalled, eval_time: 2m}
      - alertname: DeaddropStalled
        eval_time: 2m30s
        exp_alerts:
          - exp_labels: {position: "2", severity: "page"}
            exp_annotations: {summary: "Three rounds in a row have failed at position 2.", runbook: "docs/alerts.md#deaddropstalled"}
  - name: "DeaddropStalled: a restart of every worker does not fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_open_round{node="replica0.p2",role="replica",position="2"}', values: 100+1x20}
      - {series: 'deaddrop_first_round{node="replica0.p2",role="replica",position="2"}', values: 1+0x20}
      - {series: 'deaddrop_last_good_round{node="worker0.p2",role="worker",position="2"}', values: 99+1x9 0 0 111+1x8}
    alert_rule_test:
      - {alertname: DeaddropStalled, eval_time: 5m30s}
  - name: "DeaddropNoMajority: one node that is cut off does not fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_majority{node="replica0.p2",role="replica",position="2"}', values: 0+0x20}
      - {series: 'deaddrop_majority{node="worker0.p2",role="worker",position="2"}', values: 1+0x9 0+0x10}
    alert_rule_test:
      - {alertname: DeaddropNoMajority, eval_time: 5m}
      - alertname: DeaddropNoMajority
        eval_time: 5m30s
        exp_alerts:
          - exp_labels: {position: "2", severity: "page"}
            exp_annotations: {summary: "The ledger of position 2 has no majority.", runbook: "docs/alerts.md#deaddropnomajority"}
  - name: "DeaddropNoMetrics: all are gone"
    interval: 30s
    input_series:
      - {series: 'deaddrop_open_round{node="worker0.p2",role="worker",position="2"}', values: 1+1x9 stale}
    alert_rule_test:
      - {alertname: DeaddropNoMetrics, eval_time: 6m30s}
      - alertname: DeaddropNoMetrics
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: "page"}
            exp_annotations: {summary: "No node can be scraped, so no other alert can fire.", runbook: "docs/alerts.md#deaddropnometrics"}
  - name: "DeaddropLedgerAtRisk: one of three is out"
    interval: 30s
    input_series:
      - {series: 'deaddrop_majority{node="replica0.p2",role="replica",position="2"}', values: 1+0x20}
      - {series: 'deaddrop_majority{node="replica1.p2",role="replica",position="2"}', values: 1+0x20}
      - {series: 'deaddrop_majority{node="replica2.p2",role="replica",position="2"}', values: 1 1 stale}
      - {series: 'deaddrop_ledger_replicas{node="replica0.p2",role="replica",position="2"}', values: 3+0x20}
    alert_rule_test:
      - {alertname: DeaddropLedgerAtRisk, eval_time: 5m30s}
      - alertname: DeaddropLedgerAtRisk
        eval_time: 6m
        exp_alerts:
          - exp_labels: {position: "2", severity: "ticket"}
            exp_annotations: {summary: "The ledger of position 2 cannot lose another replica.", runbook: "docs/alerts.md#deaddropledgeratrisk"}
  - name: "DeaddropLedgerAtRisk: one of five does not fire it, and two do"
    interval: 30s
    input_series:
      - {series: 'deaddrop_majority{node="replica0.p2",role="replica",position="2"}', values: 1+0x30}
      - {series: 'deaddrop_majority{node="replica1.p2",role="replica",position="2"}', values: 1+0x30}
      - {series: 'deaddrop_majority{node="replica2.p2",role="replica",position="2"}', values: 1+0x30}
      - {series: 'deaddrop_majority{node="replica3.p2",role="replica",position="2"}', values: 1+0x13 stale}
      - {series: 'deaddrop_ledger_replicas{node="replica0.p2",role="replica",position="2"}', values: 5+0x30}
    alert_rule_test:
      - {alertname: DeaddropLedgerAtRisk, eval_time: 11m30s}
      - alertname: DeaddropLedgerAtRisk
        eval_time: 12m
        exp_alerts:
          - exp_labels: {position: "2", severity: "ticket"}
            exp_annotations: {summary: "The ledger of position 2 cannot lose another replica.", runbook: "docs/alerts.md#deaddropledgeratrisk"}
  - name: "DeaddropRoundsAborting: two do not fire it, and three do"
    interval: 30s
    input_series:
      - {series: 'deaddrop_rounds_total{node="replica0.p1",role="replica",position="1",outcome="aborted"}', values: 0+0x69 1 2+0x9 3+0x9}
      - {series: 'deaddrop_rounds_total{node="replica0.p1",role="replica",position="1",outcome="committed"}', values: 0+1x90}
    alert_rule_test:
      - {alertname: DeaddropRoundsAborting, eval_time: 39m}
      - alertname: DeaddropRoundsAborting
        eval_time: 42m
        exp_alerts:
          - exp_labels: {position: "1", severity: "ticket"}
            exp_annotations: {summary: "Three or more rounds have aborted in half an hour.", runbook: "docs/alerts.md#deaddroproundsaborting"}
  - name: "DeaddropRoundsSlow: from 4 s to 16 s"
    interval: 30s
    input_series:
      - {series: 'deaddrop_moment_seconds{node="worker0.p2",role="worker",position="2",moment="replied"}', values: 4+0x29 16+0x30}
      - {series: 'deaddrop_period_seconds{node="worker0.p2",role="worker",position="2"}', values: 30+0x60}
    alert_rule_test:
      - {alertname: DeaddropRoundsSlow, eval_time: 24m}
      - alertname: DeaddropRoundsSlow
        eval_time: 25m
        exp_alerts:
          - exp_labels: {position: "2", severity: "ticket"}
            exp_annotations: {summary: "Replies leave position 2 over half a period after the deadline.", runbook: "docs/alerts.md#deaddroproundsslow"}
  - name: "DeaddropBackupWorkers: one in every round"
    interval: 30s
    input_series:
      - {series: 'deaddrop_backup_requests_total{node="worker0.p2",role="worker",position="2"}', values: 0+0x40 1+1x40}
    alert_rule_test:
      - {alertname: DeaddropBackupWorkers, eval_time: 24m}
      - alertname: DeaddropBackupWorkers
        eval_time: 35m
        exp_alerts:
          - exp_labels: {position: "2", severity: "ticket"}
            exp_annotations: {summary: "Workers of position 2 keep acting as backups for a slow worker.", runbook: "docs/alerts.md#deaddropbackupworkers"}
  - name: "DeaddropNodeDown: a restart does not fire it"
    interval: 30s
    input_series:
      - {series: 'up{job="deaddrop",instance="a:9100"}', values: 1 0 0 1 0+0x9}
    alert_rule_test:
      - {alertname: DeaddropNodeDown, eval_time: 1m}
      - alertname: DeaddropNodeDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: "deaddrop", instance: "a:9100", severity: "ticket"}
            exp_annotations: {summary: "a:9100 does not answer.", runbook: "docs/alerts.md#deaddropnodedown"}
  - name: "DeaddropNodeNotReady: only while the ledger works"
    interval: 30s
    input_series:
      - {series: 'deaddrop_ready{node="worker0.p1",role="worker",position="1"}', values: 0+0x40}
      - {series: 'deaddrop_majority{node="replica0.p1",role="replica",position="1"}', values: 1+0x40}
      - {series: 'deaddrop_ready{node="worker0.p2",role="worker",position="2"}', values: 0+0x40}
      - {series: 'deaddrop_majority{node="replica0.p2",role="replica",position="2"}', values: 0+0x40}
    alert_rule_test:
      - {alertname: DeaddropNodeNotReady, eval_time: 14m}
      - alertname: DeaddropNodeNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {node: "worker0.p1", role: "worker", position: "1", severity: "ticket"}
            exp_annotations: {summary: "worker0.p1 has not caught up.", runbook: "docs/alerts.md#deaddropnodenotready"}
  - name: "DeaddropRenewalMissed: five days before"
    interval: 30s
    input_series:
      - {series: 'deaddrop_certificate_expiry_timestamp_seconds{node="worker0.p2",role="worker",position="2"}', values: 432300+0x20}
    alert_rule_test:
      - {alertname: DeaddropRenewalMissed, eval_time: 4m}
      - alertname: DeaddropRenewalMissed
        eval_time: 6m
        exp_alerts:
          - exp_labels: {node: "worker0.p2", role: "worker", position: "2", severity: "ticket"}
            exp_annotations: {summary: "The certificate of worker0.p2 has not been renewed for two days.", runbook: "docs/alerts.md#deaddroprenewalmissed"}
  - name: "DeaddropCertificateExpiring: two days before"
    interval: 30s
    input_series:
      - {series: 'deaddrop_certificate_expiry_timestamp_seconds{node="worker0.p2",role="worker",position="2"}', values: 173100+0x20}
    alert_rule_test:
      - {alertname: DeaddropCertificateExpiring, eval_time: 4m}
      - alertname: DeaddropCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {node: "worker0.p2", role: "worker", position: "2", severity: "page"}
            exp_annotations: {summary: "The certificate of worker0.p2, or of its issuer, expires within two days.", runbook: "docs/alerts.md#deaddropcertificateexpiring"}
  - name: "DeaddropEditionDue: 90 days before"
    interval: 30s
    input_series:
      - {series: 'deaddrop_configuration_expiry_timestamp_seconds{node="worker0.p2",role="worker",position="2"}', values: 7776300+0x20}
    alert_rule_test:
      - {alertname: DeaddropEditionDue, eval_time: 4m}
      - alertname: DeaddropEditionDue
        eval_time: 6m
        exp_alerts:
          - exp_labels: {position: "2", severity: "ticket"}
            exp_annotations: {summary: "The network configuration expires within 90 days.", runbook: "docs/alerts.md#deaddropeditiondue"}
  - name: "DeaddropConfigurationExpiring: 40 days before"
    interval: 30s
    input_series:
      - {series: 'deaddrop_configuration_expiry_timestamp_seconds{node="worker0.p2",role="worker",position="2"}', values: 3456300+0x20}
    alert_rule_test:
      - {alertname: DeaddropConfigurationExpiring, eval_time: 4m}
      - alertname: DeaddropConfigurationExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {position: "2", severity: "page"}
            exp_annotations: {summary: "The network configuration expires within 40 days, and clients will then send no messages.", runbook: "docs/alerts.md#deaddropconfigurationexpiring"}
  - name: "DeaddropEditionStale: one gets it late, and one never"
    interval: 30s
    input_series:
      - {series: 'deaddrop_newest_edition{node="replica0.p2",role="replica",position="2"}', values: 2+0x20}
      - {series: 'deaddrop_newest_edition{node="worker1.p2",role="worker",position="2"}', values: 1 1 2+0x18}
      - {series: 'deaddrop_newest_edition{node="worker0.p2",role="worker",position="2"}', values: 1+0x20}
    alert_rule_test:
      - {alertname: DeaddropEditionStale, eval_time: 4m}
      - alertname: DeaddropEditionStale
        eval_time: 5m
        exp_alerts:
          - exp_labels: {node: "worker0.p2", role: "worker", position: "2", severity: "page"}
            exp_annotations: {summary: "worker0.p2 lacks the newest edition.", runbook: "docs/alerts.md#deaddropeditionstale"}
  - name: "DeaddropClockSkew: a slow clock"
    interval: 30s
    input_series:
      - {series: 'deaddrop_clock_skew_seconds{node="worker0.p2",role="worker",position="2"}', values: -1.5+0x30}
      - {series: 'deaddrop_clock_skew_seconds{node="worker1.p2",role="worker",position="2"}', values: 0.3+0x30}
    alert_rule_test:
      - {alertname: DeaddropClockSkew, eval_time: 9m}
      - alertname: DeaddropClockSkew
        eval_time: 10m
        exp_alerts:
          - exp_labels: {node: "worker0.p2", role: "worker", position: "2", severity: "ticket"}
            exp_annotations: {summary: "The clock of worker0.p2 is off by over a second.", runbook: "docs/alerts.md#deaddropclockskew"}
  - name: "DeaddropDiskFilling: under the reserve"
    interval: 30s
    input_series:
      - {series: 'deaddrop_disk_headroom_ratio{node="worker0.p1",role="worker",position="1"}', values: 1+0x9 0.9+0x20}
    alert_rule_test:
      - {alertname: DeaddropDiskFilling, eval_time: 9m}
      - alertname: DeaddropDiskFilling
        eval_time: 10m
        exp_alerts:
          - exp_labels: {node: "worker0.p1", role: "worker", position: "1", severity: "ticket"}
            exp_annotations: {summary: "The disk of worker0.p1 has less free space than the node needs.", runbook: "docs/alerts.md#deaddropdiskfilling"}
  - name: "DeaddropDiskFull: it lasts while the disk is full in some rounds"
    interval: 30s
    input_series:
      - {series: 'deaddrop_disk_full{node="worker0.p1",role="worker",position="1"}', values: 0+0x3 1 0+0x30}
    alert_rule_test:
      - {alertname: DeaddropDiskFull, eval_time: 1m}
      - alertname: DeaddropDiskFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {node: "worker0.p1", role: "worker", position: "1", severity: "page"}
            exp_annotations: {summary: "The disk of worker0.p1 is too full for more uploads.", runbook: "docs/alerts.md#deaddropdiskfull"}
      - {alertname: DeaddropDiskFull, eval_time: 14m}
  - name: "DeaddropDataLost: one file is enough"
    interval: 30s
    input_series:
      - {series: 'deaddrop_lost_files{node="worker0.p1",role="worker",position="1"}', values: 0+0x3 1+0x10}
    alert_rule_test:
      - {alertname: DeaddropDataLost, eval_time: 2m}
      - alertname: DeaddropDataLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: {node: "worker0.p1", role: "worker", position: "1", severity: "page"}
            exp_annotations: {summary: "worker0.p1 lacks replies or boards of which no worker has a copy.", runbook: "docs/alerts.md#deaddropdatalost"}
  - name: "DeaddropGatewaysFull: one full gateway does not fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_clients{node="gateway0.p1",role="gateway",position="1"}', values: 100+0x60}
      - {series: 'deaddrop_clients{node="gateway1.p1",role="gateway",position="1"}', values: 20+0x29 70+0x30}
      - {series: 'deaddrop_connection_slots{node="gateway0.p1",role="gateway",position="1"}', values: 100+0x60}
      - {series: 'deaddrop_connection_slots{node="gateway1.p1",role="gateway",position="1"}', values: 100+0x60}
    alert_rule_test:
      - {alertname: DeaddropGatewaysFull, eval_time: 24m}
      - alertname: DeaddropGatewaysFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {position: "1", severity: "ticket"}
            exp_annotations: {summary: "Over 80% of the gateways' connection slots are in use.", runbook: "docs/alerts.md#deaddropgatewaysfull"}

  - name: "DeaddropGatewaysFull: a gateway that is out of service adds no room"
    interval: 30s
    input_series:
      - {series: 'deaddrop_clients{node="gateway0.p1",role="gateway",position="1"}', values: 100+0x30}
      - {series: 'deaddrop_connection_slots{node="gateway0.p1",role="gateway",position="1"}', values: 100+0x30}
      - {series: 'deaddrop_connection_slots{node="gateway1.p1",role="gateway",position="1"}', values: 100+0x30}
      - {series: 'deaddrop_out_of_service{node="gateway1.p1",role="gateway",position="1"}', values: 1+0x30}
    alert_rule_test:
      - alertname: DeaddropGatewaysFull
        eval_time: 11m
        exp_alerts:
          - exp_labels: {position: "1", severity: "ticket"}
            exp_annotations: {summary: "Over 80% of the gateways' connection slots are in use.", runbook: "docs/alerts.md#deaddropgatewaysfull"}

  - name: "DeaddropNetworkFull: the recommended load does not fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_capacity{node="gateway0.p1",role="gateway",position="1"}', values: 100+0x60}
      - {series: 'deaddrop_uploads{node="gateway0.p1",role="gateway",position="1"}', values: 80+0x29 92+0x30}
    alert_rule_test:
      - {alertname: DeaddropNetworkFull, eval_time: 24m}
      - alertname: DeaddropNetworkFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {position: "1", severity: "ticket"}
            exp_annotations: {summary: "Clients are being refused as full, or over 90% of the capacity is in use.", runbook: "docs/alerts.md#deaddropnetworkfull"}

  - name: "DeaddropNetworkFull: one burst of refusals does not fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_refused_full_total{node="gateway0.p1",role="gateway",position="1"}', values: 0 500+0x28 501+1x30}
    alert_rule_test:
      - {alertname: DeaddropNetworkFull, eval_time: 12m}
      - alertname: DeaddropNetworkFull
        eval_time: 26m
        exp_alerts:
          - exp_labels: {position: "1", severity: "ticket"}
            exp_annotations: {summary: "Clients are being refused as full, or over 90% of the capacity is in use.", runbook: "docs/alerts.md#deaddropnetworkfull"}

  - name: "DeaddropUploadsLeftOut: one round fires it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_left_out_total{node="replica0.p1",role="replica",position="1"}', values: 0+0x19 7+0x40}
    alert_rule_test:
      - {alertname: DeaddropUploadsLeftOut, eval_time: 9m}
      - alertname: DeaddropUploadsLeftOut
        eval_time: 11m
        exp_alerts:
          - exp_labels: {position: "1", severity: "ticket"}
            exp_annotations: {summary: "A round committed without some uploads that reached a gateway in time.", runbook: "docs/alerts.md#deaddropuploadsleftout"}
      - {alertname: DeaddropUploadsLeftOut, eval_time: 25m}

  - name: "DeaddropClientsShed: a short overload does not fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_shed_ratio{node="gateway0.p1",role="gateway",position="1"}', values: 0.5+0x10 0+0x18 0.1+0x30}
    alert_rule_test:
      - {alertname: DeaddropClientsShed, eval_time: 12m}
      - alertname: DeaddropClientsShed
        eval_time: 26m
        exp_alerts:
          - exp_labels: {position: "1", severity: "ticket"}
            exp_annotations: {summary: "The position is overloaded, and tells some clients to sit out each round.", runbook: "docs/alerts.md#deaddropclientsshed"}

  - name: "DeaddropDatagramsDropped: one burst does not fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_datagrams_dropped_total{node="gateway0.p1",role="gateway",position="1"}', values: 0 500+0x28 501+1x30}
    alert_rule_test:
      - {alertname: DeaddropDatagramsDropped, eval_time: 12m}
      - alertname: DeaddropDatagramsDropped
        eval_time: 26m
        exp_alerts:
          - exp_labels: {node: "gateway0.p1", role: "gateway", position: "1", severity: "ticket"}
            exp_annotations: {summary: "The kernel of gateway0.p1 keeps dropping datagrams.", runbook: "docs/alerts.md#deaddropdatagramsdropped"}

  - name: "DeaddropNoGateway: one gateway is enough, if it is in service and has a majority"
    interval: 30s
    input_series:
      - {series: 'deaddrop_majority{node="replica0.p1",role="replica",position="1"}', values: 1+0x40}
      - {series: 'deaddrop_majority{node="replica0.p2",role="replica",position="2"}', values: 1+0x40}
      - {series: 'deaddrop_majority{node="gateway0.p1",role="gateway",position="1"}', values: 1 stale}
      - {series: 'deaddrop_majority{node="gateway1.p1",role="gateway",position="1"}', values: 1+0x19 stale}
      - {series: 'deaddrop_majority{node="gateway2.p1",role="gateway",position="1"}', values: 1+0x40}
      - {series: 'deaddrop_out_of_service{node="gateway2.p1",role="gateway",position="1"}', values: 1+0x40}
      - {series: 'deaddrop_majority{node="gateway3.p1",role="gateway",position="1"}', values: 0+0x40}
    alert_rule_test:
      - {alertname: DeaddropNoGateway, eval_time: 9m}
      - alertname: DeaddropNoGateway
        eval_time: 14m
        exp_alerts:
          - exp_labels: {position: "1", severity: "page"}
            exp_annotations: {summary: "No gateway in service works, so no client gets into a round.", runbook: "docs/alerts.md#deaddropnogateway"}

  - name: "DeaddropNoGateway: one that reaches no worker does not count"
    interval: 30s
    input_series:
      - {series: 'deaddrop_majority{node="replica0.p1",role="replica",position="1"}', values: 1+0x40}
      - {series: 'deaddrop_majority{node="gateway0.p1",role="gateway",position="1"}', values: 1+0x40}
      - {series: 'deaddrop_cut_off{node="gateway0.p1",role="gateway",position="1"}', values: 0+0x19 1+0x20}
    alert_rule_test:
      - {alertname: DeaddropNoGateway, eval_time: 9m}
      - alertname: DeaddropNoGateway
        eval_time: 14m
        exp_alerts:
          - exp_labels: {position: "1", severity: "page"}
            exp_annotations: {summary: "No gateway in service works, so no client gets into a round.", runbook: "docs/alerts.md#deaddropnogateway"}

  - name: "DeaddropNoGateway: rounds commit, and a network that had clients takes no upload"
    interval: 30s
    input_series:
      - {series: 'deaddrop_majority{node="replica0.p1",role="replica",position="1"}', values: 1+0x60}
      - {series: 'deaddrop_majority{node="gateway0.p1",role="gateway",position="1"}', values: 1+0x60}
      - {series: 'deaddrop_open_round{node="replica0.p1",role="replica",position="1"}', values: 102+1x60}
      - {series: 'deaddrop_last_good_round{node="replica0.p1",role="replica",position="1"}', values: 100+1x44 144+0x15}
      - {series: 'deaddrop_uploads{node="gateway0.p1",role="gateway",position="1"}', values: 0 5 0+0x17 500+0x9 0+0x30}
    alert_rule_test:
      - {alertname: DeaddropNoGateway, eval_time: 9m}
      - {alertname: DeaddropNoGateway, eval_time: 14m}
      - alertname: DeaddropNoGateway
        eval_time: 19m
        exp_alerts:
          - exp_labels: {position: "1", severity: "page"}
            exp_annotations: {summary: "No gateway in service works, so no client gets into a round.", runbook: "docs/alerts.md#deaddropnogateway"}
      - {alertname: DeaddropNoGateway, eval_time: 29m} # a stall has its own alert

  - name: "DeaddropTableDown: one server that serves is enough"
    interval: 30s
    input_series:
      - {series: 'deaddrop_table_served{node="table0.p2",role="table",position="2"}', values: 0+0x60}
      - {series: 'deaddrop_table_served{node="table1.p2",role="table",position="2"}', values: 1+0x29 0+0x30}
    alert_rule_test:
      - {alertname: DeaddropTableDown, eval_time: 14m}
      - alertname: DeaddropTableDown
        eval_time: 21m
        exp_alerts:
          - exp_labels: {position: "2", severity: "page"}
            exp_annotations: {summary: "No table server of position 2 serves, so no waiting answer can be read.", runbook: "docs/alerts.md#deaddroptabledown"}

  - name: "DeaddropTableDown: servers that have died fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_table_served{node="table0.p2",role="table",position="2"}', values: 1+0x9 stale}
    alert_rule_test:
      - {alertname: DeaddropTableDown, eval_time: 4m}
      - alertname: DeaddropTableDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {position: "2", severity: "page"}
            exp_annotations: {summary: "No table server of position 2 serves, so no waiting answer can be read.", runbook: "docs/alerts.md#deaddroptabledown"}

  - name: "DeaddropReadsRefused: one burst does not fire it"
    interval: 30s
    input_series:
      - {series: 'deaddrop_table_reads_total{node="table0.p2",role="table",position="2",outcome="answered"}', values: 0+1000x100}
      - {series: 'deaddrop_table_reads_total{node="table0.p2",role="table",position="2",outcome="refused"}', values: 0 9000+0x38 9500+500x60}
    alert_rule_test:
      - {alertname: DeaddropReadsRefused, eval_time: 18m}
      - alertname: DeaddropReadsRefused
        eval_time: 45m
        exp_alerts:
          - exp_labels: {position: "2", severity: "ticket"}
            exp_annotations: {summary: "The table servers of position 2 refuse over a tenth of the reads.", runbook: "docs/alerts.md#deaddropreadsrefused"}

  - name: "DeaddropDeskMissing: a new desk has some hours to publish"
    interval: 30s
    input_series:
      - {series: 'deaddrop_table_served{node="table0.p2",role="table",position="2"}', values: 1+0x800}
      - {series: 'deaddrop_table_blocks{node="table0.p2",role="table",position="2"}', values: 2+0x800}
      - {series: 'deaddrop_table_desks{node="table0.p2",role="table",position="2"}', values: 3+0x800}
    alert_rule_test:
      - {alertname: DeaddropDeskMissing, eval_time: 5h}
      - alertname: DeaddropDeskMissing
        eval_time: 6h10m
        exp_alerts:
          - exp_labels: {position: "2", severity: "ticket"}
            exp_annotations: {summary: "A listed desk has no block in the table of position 2.", runbook: "docs/alerts.md#deaddropdeskmissing"}
