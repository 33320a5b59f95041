# CI5: on a starved machine, a test of removed servers gave up in its set-up

**State:** open

## How it showed

`no_recovery_leaves_a_seat_to_a_removed_server_that_is_named_as_lost` failed once, in a check that shared 32 cores with a load average of about 650. It gave up waiting until a profile and four servers knew of some removals. Six more runs at once passed, at the same load.

## Cause

The failure did not say who lacked them. The profile's only chance is one `keel status`, whose result the test dropped. That gives the layout 3 s (`LAYOUT_PATIENCE`), and then goes on with an older copy. So the likely cause is a timer that takes slow for failed, as in [K76](K76.md).

## Fix

None in Keel. The test now checks the profile at once, with what `status` said, and waits only for the servers.

## Tests

That one, and the others that use `with_backups_of_removed_servers`.
