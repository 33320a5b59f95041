# Prometheus rules for servers that are scraped as the job "keel". docs/run/runbook.md says what to do.
# A server may report anything, so no rule lets one server's figures cancel another's. `without (alertname, severity)`
# is there because two samples that differ only in those labels would make the whole rule fail.
# Test a change with `promtool test rules deploy/alerts.test.yml`.
groups:
  - name: keel
    rules:
      # More than a third of the members that answer have no recent header, or no server has one. Only a member reports
      # keel_ring_voting. To silence this, liars must be twice as many as the honest members that are up.
      - alert: KeelRingNotSaving
        expr: |
          3 * count by (ring) (group by (ring, instance) (keel_ring_head_age_seconds > 15) and on (ring, instance) keel_ring_voting)
            > count by (ring) (group by (ring, instance) (keel_ring_head_age_seconds) and on (ring, instance) keel_ring_voting)
          or min by (ring) (keel_ring_head_age_seconds) > 15
        labels: { severity: page }
        annotations: { summary: "Too few members of ring {{ $labels.ring }} have a recent header. Run `keel status`." }
      # Such members still vote for empty blocks, so the ring's headers stay recent.
      - alert: KeelRingOutOfSpace
        expr: |
          3 * count by (ring) (group by (ring, instance) (keel_ring_out_of_space == 1))
            > count by (ring) (group by (ring, instance) (keel_ring_out_of_space))
          or count by (ring) (group by (ring, instance) (keel_ring_out_of_space == 0)) < quantile by (ring) (0.5, max by (ring, instance) (keel_ring_quorum))
            and on (ring) keel_ring_out_of_space == 1
        labels: { severity: page }
        annotations: { summary: "Too many members of ring {{ $labels.ring }} are out of disk space. Run `keel status`." }
      - alert: KeelAllServersDown
        expr: max(up{job="keel"}) == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "No server answers, so no other alert can tell whether the rings save. Run `keel status`." }
      - alert: KeelMemberLied
        expr: max by (ring) (delta(keel_ring_liars[1h])) > 0
        labels: { severity: page }
        annotations: { summary: "A member of ring {{ $labels.ring }} signed two headers. Run `keel admin evidence list`." }
      - alert: KeelContentLacking
        expr: max without (alertname, severity) (keel_ring_lacking_versions > 0)
        for: 15m
        labels: { severity: page }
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
