# NR7: a promoted owner's commands changed no key after a revocation

**State:** fixed

## How it showed

A model found it. A member became the only owner, and the former one was revoked. Seven commands later, writers still used the old key.

## Cause

A review began only if the remembered keyring called her an owner, and a reader never reads it again.

## Fix

Any member who has accepted the project reads its members with the lookup of its name. The ring's answer says whether she is an owner. [NR7a](NR7a.md) is left.

## Cost

A member's command sends one more request, beside the lookup. That was not timed.

## Tests

`w26_a_member_who_has_become_an_owner_changes_the_key_though_she_only_reads`, in `client/tests/core/private_projects.rs`.
