# OV4: a user who floods saves over 50 connections is not throttled

**State:** open

## How it showed

A model found it. One enrolled user ignored the rate, with 50 connections to each server. From 10 to 18 s in, the others' median excess was 695 and 808 ms in two runs, against 10 ms without her. It is one cause of [K29](K29.md), and breaks P39 and P775.

## Cause

`Listener::on_refused` in `consensus/src/rate/listener.rs` forgives 2,048 refusals for each connection and project. The rate is divided among a user's connections, and this allowance is not.

## Fix

None yet. A trial that multiplied `refused` by `sharers` gave a median excess of 50 ms. By reading, many keys or projects multiply the allowance too, so it should belong to an account.

## Tests

`audit/bugs/OV4.py`, which is expected to fail. It needs eight idle cores. It has not been run in full since its rig became `noisy_lab.py`.
