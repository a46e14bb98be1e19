# An example. The targets are the `monitor` addresses in cluster.toml. The rules expect one job for
# each cluster, with a name that begins with "conclave".
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: conclave
    static_configs:
      - targets: [db1:6033, db2:6033, db3:6033]
      - targets: [san1:6133, san2:6134, san3:6135, san1:6136, san2:6137, san3:6138]
