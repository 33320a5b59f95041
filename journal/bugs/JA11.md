# JA11: the first saves of an overload on narrow links waited for many seconds

**State:** fixed

## How it showed

Four times what links of 40 Mbit/s carry was offered for 30 s. Saves that were due in the first 5 s were neither answered nor refused within 16 s, and guaranteed requests were late too.

## Cause

Probably, refused saves and their copies still crossed the links, where proposals and votes queued behind them.

## Fix

[The rate](../one-fair-rate.md) keeps the excess in the clients, and [a gateway's ramp](../a-room-for-each-sender.md#the-first-second) bounds what gets in before there is one.
In two runs of the bug's script, those saves had a p99 wait of 2.2 and 1.8 s, refusals took 1.0 s, and no leader was replaced. Guaranteed requests were not timed apart.

## Tests

`four_times_what_a_link_holds_replaces_no_leader` in `sim/tests/trials.rs`, and `lab/stress/stress.py narrow-link`.
