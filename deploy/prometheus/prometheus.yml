# Scrapes one cluster. `cluster init` and `cluster up` write monitor-token and targets.json to the
# cluster's directory; put copies of them, and alerts.yml, beside this file.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  # Give each cluster a job of its own, whose name starts with "shardwright".
  - job_name: shardwright
    metrics_path: /shardwright/metrics
    # For servers that speak HTTPS, add "scheme: https" and a tls_config.
    authorization:
      credentials_file: monitor-token
    # Both the targets and the servers say which server and set they are, and they agree.
    honor_labels: true
    file_sd_configs:
      - files: [targets.json]

  # List your fronts, and what you gave to `mirror --metrics` and `backup run --metrics`.
  - job_name: front
    metrics_path: /shardwright/front/metrics
    static_configs: [{targets: []}]
  - job_name: mirror
    static_configs: [{targets: []}]
  - job_name: backup
    static_configs: [{targets: []}]
