rule_files: [desk_alerts.yml]
evaluation_interval: 1m
tests:
  - name: "DeaddropDeskDown: a desk that does not work fires it"
    interval: 1m
    input_series:
      - {series: 'deaddrop_desk_working{job="deaddrop-desk"}', values: 1+0x9 0+0x30}
    alert_rule_test:
      - {alertname: DeaddropDeskDown, eval_time: 19m}
      - alertname: DeaddropDeskDown
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: "page"}
            exp_annotations: {summary: "The desk has not done its job for 15 minutes, and tips are kept for only a day.", runbook: "docs/alerts.md#deaddropdeskdown"}

  - name: "DeaddropDeskDown: a desk that has stopped fires it"
    interval: 1m
    input_series:
      - {series: 'deaddrop_desk_working{job="deaddrop-desk"}', values: 1+0x9 stale}
    alert_rule_test:
      - {alertname: DeaddropDeskDown, eval_time: 19m}
      - alertname: DeaddropDeskDown
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: "page"}
            exp_annotations: {summary: "The desk has not done its job for 15 minutes, and tips are kept for only a day.", runbook: "docs/alerts.md#deaddropdeskdown"}

  - name: "DeaddropDeskDown: a desk that keeps restarting fires it"
    interval: 1m
    input_series:
      - {series: 'deaddrop_desk_working{job="deaddrop-desk"}', values: 1+0x9 0 stale _ _ 0 stale _ _ 0 stale _ _ 0 stale _ _ 0 stale}
    alert_rule_test:
      - {alertname: DeaddropDeskDown, eval_time: 19m}
      - alertname: DeaddropDeskDown
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: "page"}
            exp_annotations: {summary: "The desk has not done its job for 15 minutes, and tips are kept for only a day.", runbook: "docs/alerts.md#deaddropdeskdown"}

  - name: "DeaddropDeskDown: a short outage does not fire it"
    interval: 1m
    input_series:
      - {series: 'deaddrop_desk_working{job="deaddrop-desk"}', values: 1+0x9 0+0x9 1+0x20}
    alert_rule_test:
      - {alertname: DeaddropDeskDown, eval_time: 19m}
      - {alertname: DeaddropDeskDown, eval_time: 28m}
