# For a newsroom, not for a position. After a change: promtool test rules desk_alerts_test.yml
groups:
  - name: deaddrop-desk
    rules:
      # A desk that keeps restarting has a gauge that comes and goes, so one expression covers both a 0 and no gauge.
      - alert: DeaddropDeskDown
        expr: absent(deaddrop_desk_working == 1)
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The desk has not done its job for 15 minutes, and tips are kept for only a day."
          runbook: docs/alerts.md#deaddropdeskdown
