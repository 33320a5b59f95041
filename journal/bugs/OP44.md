# OP44: a restore gave retired administrators their power back, and shut out everyone who knew better

**State:** fixed

## How it showed

A model found it, testing the operator's tools. A `rotate` ended after the backups. An administrator whose profile had not heard of it recovered the cluster. The retired key then took a project over. Each profile that knew of the `rotate` rejected the catalog, and its `recover` found nothing to do.

## Cause

The new era began under the old administrators. Nothing carried the later appointment to a catalog that was saving, and a client could not get past a recovery that retired keys had signed.

## Fix

Rule O5. A profile that knows of the change recovers such a catalog once more, under the present administrators, which loses nothing. The other rings then follow as after any `rotate`. A client passes a recovery by retired administrators if the chain goes on to one by its own.

The first form of this let a signer take such a chain as grounds for any order, which an older test of forged grounds caught. It is now grounds only for a recovery, and only with the word of a quorum of listed servers. [FR16](FR16.md) has the test of a forgery.

## Cost

The retired key has its power from the first recovery until an administrator who knows of the change runs `recover`. Nothing that the first can reach knows of it, as in [OP22b](OP22b.md). The first run says so.

## Tests

`a_profile_that_knows_of_a_lost_rotation_retires_the_old_keys_again` in `cli/tests/cluster/lost_layout.rs`. Planted: `o5-a-lost-rotation-stays-lost`.

## What else was weighed

Publishing the change again would end in a handover, and not a recovery. Retired keys could forge that, so no client that knew of the change could believe it.
