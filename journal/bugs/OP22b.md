# OP22b: a restore undoes a revocation if every record of it is restored too

**State:** fixed, as far as any system can. A model found it, fixing [OP22](OP22.md).

## How it showed

A key is revoked after the backups. Every server is restored, and so is the administrator's profile. After the recovery the key has its rights.

## Why the revocation cannot be recalled

Take two histories with the same backups, in one of which the key is then revoked. After the restore, every disk that the recovery can read has the same bytes in both. So it does the same in both.
It could only shut out every key, in both. Nobody could then let them in again on any better grounds than an administrator's memory, with which she can as well repeat the revocation.

## What was done

Any secondary, ring or profile that is left does bring the revocation back. `recover` says since when orders may be lost, that a key which was revoked since may have its rights again, and to check `keel admin users`. So does the runbook.

## Fix

The recovery does shut out every key but the owners', until a person has [confirmed the members](../confirming-members.md). `keel admin confirm` first shows the users. A revoked owner still gets her right back, which is
among the manual's limits. A lost `private-by-default` is [kept as a revocation is](LM3.md).

## Tests

`w24_a_restore_that_undoes_a_revocation_gives_that_key_no_new_work` in `cli/tests/cluster/lost_names/unconfirmed.rs`.
