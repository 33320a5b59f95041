# Tests of alerts.yml. Run them with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a lying member and lying secondaries do not hide a stop
    input_series:
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m0"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m1"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m1"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m2"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m2"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m3"}', values: '0' }
      - { series: 'keel_ring_voting{ring="1",instance="m3"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="s0"}', values: '0' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="s1"}', values: '0' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="s2"}', values: '0' }
    alert_rule_test: &stopped
      - alertname: KeelRingNotSaving
        exp_alerts:
          - exp_labels: { severity: page, ring: "1" }
            exp_annotations: { summary: "Too few members of ring 1 have a recent header. Run `keel status`." }
  - name: nor does a liar while half of the members are down
    input_series:
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m0"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m1"}', values: '0' }
      - { series: 'keel_ring_voting{ring="1",instance="m1"}', values: '1' }
    alert_rule_test: *stopped
  - name: nor do two liars among seven, while three members are down
    input_series:
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m0"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m1"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m1"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m2"}', values: '0' }
      - { series: 'keel_ring_voting{ring="1",instance="m2"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m3"}', values: '-1' }
      - { series: 'keel_ring_voting{ring="1",instance="m3"}', values: '1' }
    alert_rule_test: *stopped
  - name: a liar counts once, however many samples it makes up
    input_series:
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m0"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m1"}', values: '0' }
      - { series: 'keel_ring_voting{ring="1",instance="m1"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m1",copy="1"}', values: '0' }
      - { series: 'keel_ring_voting{ring="1",instance="m1",copy="1"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m1",copy="2"}', values: '0' }
      - { series: 'keel_ring_voting{ring="1",instance="m1",copy="2"}', values: '1' }
    alert_rule_test: *stopped
  - name: secondaries tell of a stop when every member is down
    input_series:
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="s0"}', values: '60' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="s1"}', values: '60' }
    alert_rule_test: *stopped
  - name: one member of four and any secondaries may lag
    input_series:
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_voting{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m1"}', values: '1' }
      - { series: 'keel_ring_voting{ring="1",instance="m1"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m2"}', values: '1' }
      - { series: 'keel_ring_voting{ring="1",instance="m2"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m3"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m3"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="s0"}', values: '60' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="s1"}', values: '60' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="s2"}', values: '60' }
    alert_rule_test: &saving [{ alertname: KeelRingNotSaving, exp_alerts: [] }]
  - name: two members of seven may lag
    input_series:
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_voting{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m1"}', values: '1' }
      - { series: 'keel_ring_voting{ring="1",instance="m1"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m2"}', values: '1' }
      - { series: 'keel_ring_voting{ring="1",instance="m2"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m3"}', values: '1' }
      - { series: 'keel_ring_voting{ring="1",instance="m3"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m4"}', values: '1' }
      - { series: 'keel_ring_voting{ring="1",instance="m4"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m5"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m5"}', values: '1' }
      - { series: 'keel_ring_head_age_seconds{ring="1",instance="m6"}', values: '60' }
      - { series: 'keel_ring_voting{ring="1",instance="m6"}', values: '1' }
    alert_rule_test: *saving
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
          - exp_labels: { severity: page, ring: "1", instance: honest }
            exp_annotations: { summary: "honest cannot get some content of ring 1 from any member." }
          - exp_labels: { severity: page, ring: "1", instance: liar }
            exp_annotations: { summary: "liar cannot get some content of ring 1 from any member." }
  - name: two full members of four stop a ring, and one does not
    input_series:
      - { series: 'keel_ring_out_of_space{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_out_of_space{ring="1",instance="m1"}', values: '0' }
      - { series: 'keel_ring_out_of_space{ring="1",instance="m2"}', values: '0' }
      - { series: 'keel_ring_out_of_space{ring="1",instance="m3"}', values: '0' }
      - { series: 'keel_ring_out_of_space{ring="2",instance="m0"}', values: '1' }
      - { series: 'keel_ring_out_of_space{ring="2",instance="m1"}', values: '1' }
      - { series: 'keel_ring_out_of_space{ring="2",instance="m2"}', values: '0' }
      - { series: 'keel_ring_out_of_space{ring="2",instance="m3"}', values: '0' }
    alert_rule_test:
      - alertname: KeelRingOutOfSpace
        exp_alerts:
          - exp_labels: { severity: page, ring: "2" }
            exp_annotations: { summary: "Too many members of ring 2 are out of disk space. Run `keel status`." }
  - name: a full member stops a ring of four only if another is down
    input_series:
      - { series: 'keel_ring_out_of_space{ring="1",instance="m0"}', values: '1' }
      - { series: 'keel_ring_quorum{ring="1",instance="m0"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="1",instance="m1"}', values: '0' }
      - { series: 'keel_ring_quorum{ring="1",instance="m1"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="1",instance="m2"}', values: '0' }
      - { series: 'keel_ring_quorum{ring="1",instance="m2"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="1",instance="m3"}', values: '0' }
      - { series: 'keel_ring_quorum{ring="1",instance="m3"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="2",instance="m0"}', values: '1' }
      - { series: 'keel_ring_quorum{ring="2",instance="m0"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="2",instance="m1"}', values: '0' }
      - { series: 'keel_ring_quorum{ring="2",instance="m1"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="2",instance="m2"}', values: '0' }
      - { series: 'keel_ring_quorum{ring="2",instance="m2"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="3",instance="m0"}', values: '0' }
      - { series: 'keel_ring_quorum{ring="3",instance="m0"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="3",instance="m1"}', values: '0' }
      - { series: 'keel_ring_quorum{ring="3",instance="m1"}', values: '3' }
      - { series: 'keel_ring_out_of_space{ring="3",instance="m2"}', values: '0' }
      - { series: 'keel_ring_quorum{ring="3",instance="m2"}', values: '3' }
    alert_rule_test:
      - alertname: KeelRingOutOfSpace
        exp_alerts:
          - exp_labels: { severity: page, ring: "2" }
            exp_annotations: { summary: "Too many members of ring 2 are out of disk space. Run `keel status`." }
