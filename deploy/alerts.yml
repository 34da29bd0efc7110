# Alert rules for Prometheus. They take the job's name to be "tideline"; see docs/operate/operations.md.
groups:
  - name: tideline
    rules:
      - alert: TidelineScrapeFails
        expr: up{job="tideline"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, or cannot reach the catalog to check the login"}
      - alert: TidelineNodeDown
        expr: quantile(0.5, tideline_nodes_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are down"}
      - alert: TidelineNoLeader
        expr: max(tideline_catalog_has_leader) == 0 or max(up{job="tideline"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node that answers knows a leader, so nothing can be read or saved"}
      - alert: TidelineUnderReplicated
        expr: max(tideline_segments{kind="under_replicated"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} segments have too few copies"}
      - alert: TidelineDiskFailed
        expr: tideline_disks_failed > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A disk of {{ $labels.instance }} has failed"}
      - alert: TidelineNodeSick
        expr: tideline_node_sick > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.part }} of {{ $labels.instance }} is much worse than other nodes'"}
      - alert: TidelineDiskFilling
        expr: tideline_disk_free_bytes < 5e9 or predict_linear(tideline_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is full within a day"}
      - alert: TidelineQueriesWait
        expr: max(tideline_queue_longest_wait_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Queries wait over a minute for a seat"}
      - alert: TidelineQueriesFail
        expr: sum(rate(tideline_queries_total{sqlstate=~"5[38].*|XX.*"}[5m])) > 0.01 * sum(rate(tideline_queries_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over one query in a hundred fails through no fault of its own"}
      - alert: TidelineWritesFail
        expr: sum(increase(tideline_writes_failed_total{sqlstate=~"5[38].*|XX.*|40003"}[5m])) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Writes keep failing, or their outcome is unknown"}
      - alert: TidelineConnectionsRunOut
        expr: sum by (instance) (tideline_connections) > 800
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} of its 1,000 sessions"}
      - alert: TidelinePasswordsGuessed
        expr: sum(rate(tideline_logins_total{sqlstate="28P01"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over one wrong password a second"}
      - alert: TidelineDirectoryUnreachable
        expr: max(tideline_directory_unreachable) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Company logins fail, and leavers are not noticed"}
      - alert: TidelineAuditLost
        expr: sum(increase(tideline_audit_lost_total[10m])) > 0
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "The audit trail has dropped entries"}
      - alert: TidelineSourceFailing
        expr: sum(tideline_sources_failing) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "A source is not reading from Kafka. See system.sources."}
