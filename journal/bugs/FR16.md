# FR16: a retired key kept its power if the first recovery seated a new server

**State:** fixed. A model found it, trying to break the fix of [OP44](OP44.md).

## How it showed

A restore lost a `rotate`. An administrator who had not heard of it replaced a dead server, and recovered the cluster. `recover` from the profile that knew then found nothing to do.

## Cause

Rule O5 demanded that the profile list every member of the later committee. It cannot read that catalog, so it never lists a new one.

## Fix

A quorum of the members must be listed primaries, and only those count, for the operator and for each signer. With fewer, `recover` fails and says what to do: `add` from that profile now introduces the servers, which is the present administrators' word for them.

## What else was weighed

- **Dropping the condition.** Retired keys could then make up members, and their testimonies.
- **Reading the new servers from the later catalog.** Retired keys can forge all of that.

## Cost

One more survey in `add` and `recover`, in a cluster that has had a `rotate`. If a quorum needs new servers, a second signer cannot list them, and needs `--unproven`.

## Tests

`a_new_member_does_not_keep_retired_keys_in_power` and `servers_that_a_quorum_needs_count_once_the_present_administrators_have_added_them`, in `cli/tests/cluster/lost_rotations.rs`.
`o5_nobody_signs_on_a_recovery_by_retired_keys_unless_a_quorum_of_listed_servers_confirms_it`, in `orders.rs`, forges the grounds. Planted: `o5-a-new-member-hides-a-lost-rotation`, `o5-made-up-members-confirm`, `o5-nobody-need-confirm`.
