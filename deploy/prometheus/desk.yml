# A Prometheus on a newsroom's desk. Add an alerting section for your own Alertmanager.
global:
  scrape_interval: 1m
  evaluation_interval: 1m
rule_files: [desk_alerts.yml]
scrape_configs:
  - job_name: deaddrop-desk
    static_configs:
      - targets: ["127.0.0.1:8471"]
