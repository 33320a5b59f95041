# Tests of alerts.yml. Run them with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a stopped ring pages, whatever a server says
    interval: 1m
    input_series:
      - { series: 'keel_status_ring_saving{job="keel-status",ring="1"}', values: '0x20' }
      - { series: 'keel_status_ring_spare{job="keel-status",ring="1"}', values: '-1x20' }
      - { series: 'keel_status_ring_saving{job="keel-status",ring="2"}', values: '1x20' }
      - { series: 'keel_status_ring_saving{job="keel",ring="1",instance="liar"}', values: '1x20' }
    alert_rule_test:
      - alertname: KeelRingNotSaving
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: page, ring: "1" }
            exp_annotations: { summary: "Ring 1 saves nothing, or this site cannot reach it. Run `keel status`." }
      - { alertname: KeelRingAtRisk, eval_time: 20m, exp_alerts: [] }
  - name: the site's one member is full, lags and lies, and nothing pages
    interval: 1m
    input_series:
      - { series: 'keel_status_age_seconds{job="keel-status"}', values: '9x20' }
      - { series: 'keel_status_ring_saving{job="keel-status",ring="1"}', values: '1x20' }
      - { series: 'keel_status_ring_spare{job="keel-status",ring="1"}', values: '0x20' }
      - { series: 'keel_ring_out_of_space{job="keel",ring="1",instance="primary"}', values: '1x20' }
      - { series: 'keel_ring_head_age_seconds{job="keel",ring="1",instance="primary"}', values: '60x20' }
      - { series: 'keel_ring_lacking_versions{job="keel",ring="1",instance="primary"}', values: '1x20' }
      - { series: 'keel_status_ring_saving{job="keel",ring="3",instance="primary"}', values: '0x20' }
      - { series: 'keel_status_ring_liars{job="keel",ring="1",instance="primary"}', values: '0+1x20' }
      - { series: 'up{job="keel",instance="primary"}', values: '0x20' }
    promql_expr_test:
      - { expr: 'ALERTS{severity="page"}', eval_time: 20m, exp_samples: [] }
  - name: a ring that saves pages if too few of its members count, or one is caught lying
    interval: 1m
    input_series:
      - { series: 'keel_status_ring_saving{job="keel-status",ring="1"}', values: '1x20' }
      - { series: 'keel_status_ring_spare{job="keel-status",ring="1"}', values: '-1x20' }
      - { series: 'keel_status_ring_liars{job="keel-status",ring="1"}', values: '0x9 1x10' }
    alert_rule_test:
      - alertname: KeelRingAtRisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: page, ring: "1" }
            exp_annotations: { summary: "No quorum of ring 1 has room and all its content. Run `keel status`." }
      - alertname: KeelMemberLied
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: page, ring: "1" }
            exp_annotations: { summary: "A member of ring 1 signed two headers. Run `keel admin evidence list`." }
  - name: whatever the status finds becomes a ticket if it lasts, and no server can cancel it
    interval: 1m
    input_series:
      - { series: 'keel_status_exit_code{job="keel-status"}', values: '0x9 8x5 5x5 8x10' }
      - { series: 'keel_status_exit_code{job="keel",instance="liar"}', values: '8x9 0x22' }
    alert_rule_test:
      - { alertname: KeelNeedsAttention, eval_time: 20m, exp_alerts: [] }
      - alertname: KeelNeedsAttention
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "`keel status` has not said that all is well for 15 minutes. Its first lines say why." }
  - name: a look that hangs pages, and no server can stand in for it
    interval: 1m
    input_series:
      - { series: 'keel_status_age_seconds{job="keel-status"}', values: '0+60x20' }
      - { series: 'keel_status_age_seconds{job="keel",instance="liar"}', values: '1x20' }
    alert_rule_test:
      - alertname: KeelNobodyLooks
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "`keel status --metrics` is not running, so no alert can tell whether the rings save." }
  - name: a counter that falls does not cancel another server's failed challenge
    interval: 1m
    input_series:
      - { series: 'keel_failed_challenges_total{server="3",instance="honest"}', values: '0x60 1x9' }
      - { series: 'keel_failed_challenges_total{server="3",instance="liar"}', values: '9x60 0x9' }
    alert_rule_test:
      - alertname: KeelMemberDroppedData
        eval_time: 65m
        exp_alerts:
          - exp_labels: { severity: ticket, server: "3" }
            exp_annotations:
              summary: "Server 3 could not show content that it must keep. Run `keel status`, and check its disk."
  - name: samples with an alert's own labels do not break its rule
    interval: 1m
    input_series:
      - { series: 'keel_ring_lacking_versions{ring="1",instance="honest"}', values: '1x20' }
      - { series: 'keel_ring_lacking_versions{ring="1",instance="liar",severity="a"}', values: '1x20' }
      - { series: 'keel_ring_lacking_versions{ring="1",instance="liar",severity="b"}', values: '1x20' }
    alert_rule_test:
      - alertname: KeelContentLacking
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: ticket, ring: "1", instance: honest }
            exp_annotations: { summary: "honest cannot get some content of ring 1 from any member." }
          - exp_labels: { severity: ticket, ring: "1", instance: liar }
            exp_annotations: { summary: "liar cannot get some content of ring 1 from any member." }
