# Prometheus rules for one site. docs/run/monitoring.md says what to scrape, and docs/run/runbook.md what to do.
# Only the job "keel-status" pages: `keel status --metrics` verifies every ring, and no single server can sway it.
# A server may report anything, so no rule lets one server's figures cancel another's. `without (alertname, severity)`
# is there because two samples that differ only in those labels would make the whole rule fail.
# Test a change with `promtool test rules deploy/alerts.test.yml`.
groups:
  - name: keel
    rules:
      - alert: KeelRingNotSaving
        expr: max by (ring) (keel_status_ring_saving{job="keel-status"}) == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Ring {{ $labels.ring }} saves nothing, or this site cannot reach it. Run `keel status`." }
      - alert: KeelRingAtRisk
        expr: max by (ring) (keel_status_ring_spare{job="keel-status"}) < 0 unless on (ring) keel_status_ring_saving{job="keel-status"} == 0
        for: 15m
        labels: { severity: page }
        annotations: { summary: "No quorum of ring {{ $labels.ring }} has room and all its content. Run `keel status`." }
      - alert: KeelMemberLied
        expr: max by (ring) (delta(keel_status_ring_liars{job="keel-status"}[1h])) > 0
        labels: { severity: page }
        annotations: { summary: "A member of ring {{ $labels.ring }} signed two headers. Run `keel admin evidence list`." }
      - alert: KeelNobodyLooks
        expr: absent(keel_status_age_seconds{job="keel-status"} < 120)
        for: 5m
        labels: { severity: page }
        annotations: { summary: "`keel status --metrics` is not running, so no alert can tell whether the rings save." }
      - alert: KeelNeedsAttention
        expr: max(keel_status_exit_code{job="keel-status"}) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "`keel status` has not said that all is well for 15 minutes. Its first lines say why." }
      - alert: KeelContentLacking
        expr: max without (alertname, severity) (keel_ring_lacking_versions > 0)
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot get some content of ring {{ $labels.ring }} from any member." }
      - alert: KeelServerDown
        expr: max without (alertname, severity) (up{job="keel"} == 0)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is down, and its rings can take one fault fewer." }
      - alert: KeelServerUnhealthy
        expr: max without (alertname, severity) (keel_healthy == 0)
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not count as a copy, or lags. Its /health says why." }
      - alert: KeelDiskFilling
        expr: max without (alertname, severity) (keel_disk_free_bytes / keel_disk_size_bytes < 0.15 or predict_linear(keel_disk_free_bytes[1d], 14 * 86400) < 0)
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is 85% full, or will be full in two weeks. Add a server." }
      - alert: KeelLeadersKeepChanging
        expr: max by (ring) (changes(keel_ring_view[30m])) > 10
        labels: { severity: ticket }
        annotations: { summary: "Ring {{ $labels.ring }} keeps changing its leader. Run `keel doctor` on its members." }
      - alert: KeelMemberDroppedData
        expr: sum by (server) (keel_failed_challenges_total - (keel_failed_challenges_total offset 1h or keel_failed_challenges_total * 0) > 0)
        labels: { severity: ticket }
        annotations: { summary: "Server {{ $labels.server }} could not show content that it must keep. Run `keel status`, and check its disk." }
      - alert: KeelInvalidMessages
        expr: max without (alertname, severity) (increase(keel_misbehaved_total[1h]) > 0)
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} says that a server sent it something invalid. Its log names which." }
