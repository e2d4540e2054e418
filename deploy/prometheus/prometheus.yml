# Scrapes a Homeward cluster. Run a Prometheus in each region, so that the loss of one
# does not take the alerts with it. /metrics needs no token.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: homeward
    scheme: https
    tls_config: {ca_file: ca.crt} # From the folder that `homeward init` made.
    # Read again whenever it changes, so adding a node takes no restart.
    file_sd_configs:
      - files: [nodes.yml]
    relabel_configs:
      - {source_labels: [node], regex: '(.+)-\d+', target_label: site}
