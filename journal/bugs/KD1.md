# KD1: the Python verifier refused a split that a recovery had completed

**State:** fixed

## How it showed

A true certificate of such a ring passed `keel certificate check`, and failed `spec/verify_certificate.py`.

## Cause

The script lacked that case of `docs/reference/certificate.md`.

## Fix

It derives the upper half, and checks both halves against the header. It also knows the new case of a completed handover.

## Cost

None.

## Tests

In `proof/tests/verifier/vectors.rs`: `both_verifiers_accept_a_handover_or_a_split_that_a_recovery_completed`. It has no planted bug.
