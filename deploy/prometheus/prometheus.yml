# A Prometheus for one position. Add an alerting section for your own Alertmanager.
global:
  scrape_interval: 15s # under a period, or rounds go unseen; much less only probes the workers
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: deaddrop
    file_sd_configs:
      - files: [targets.yml]
