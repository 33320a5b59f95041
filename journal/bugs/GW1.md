# GW1: an S3 copy put a private project's file in a plain project

**State:** fixed

## How it showed

A model, testing the gateway, ran `aws s3 cp` from a private bucket to a plain one. It exited with 0, where `keel cp` refuses. Copies in parts, and Rust's `Project::copy`, did the same.

## Cause

The command and Python each had their own copy of the rule, and the client had none.

## Fix

The rule is in `client/src/handle/exposure.rs`, and `User::relay`, through which every copy between projects passes, applies it. An interface can only pass on its user's consent: the command after it has asked, Python with `in_the_clear=True`, and Rust with `Project::in_the_clear`. S3 has no way to say it, so it is refused.

## Cost

A program that made such copies through S3 or Rust must now use `keel cp --yes` or `in_the_clear`.

## Tests

`library::a_copy_leaves_a_private_project_only_with_consent` in `cli/tests/cluster`, for Rust and S3. `s3/tests/test_private.py` had asserted that such a copy works, and now asserts the refusal, in parts too. The command's and Python's tests are unchanged. Planted: `copy-leaves-a-private-project`.

## What else was weighed

An option of the gateway would consent for every later request of every tool. A header could not be sent by most tools.
