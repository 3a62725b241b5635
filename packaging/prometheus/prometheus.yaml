# Example Prometheus configuration. Create its inputs with:
#   spillway secrets export /etc/prometheus/spillway monitor
#   spillway config --prometheus-targets > /etc/prometheus/spillway/targets.json
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - /usr/share/spillway/alerts.yaml

scrape_configs:
  - job_name: spillway
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/spillway/ca.crt
      cert_file: /etc/prometheus/spillway/monitor.crt
      key_file: /etc/prometheus/spillway/monitor.key
      server_name: node.spillway.internal
    file_sd_configs:
      - files: [/etc/prometheus/spillway/targets.json]
  # For the alerts on encoders, add each `spillway publish --listen` with a copy of its token.
  # - job_name: spillway-ingest
  #   authorization: {credentials_file: /etc/prometheus/spillway/ingest.token}
  #   static_configs: [{targets: ["HOST:8080"]}]
