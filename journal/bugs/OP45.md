# OP45: a restored cluster could not be recovered if addresses had changed since its backups

**State:** fixed

## How it showed

A model found it, testing the operator's tools. Two members had moved since the backups. `recover` began the new epoch, which never certified a header.

## Cause

The other members dialled the old addresses. Only the catalog's quorum could change one, and that needed the moved members.

## Fix

The order that introduces new servers without the catalog can now carry new addresses. `recover` has one signed for the addresses that its profile knows to be later than the catalog's state, and `add` for those in its file. So backups can also be restored onto machines with new addresses. An introduced address holds until the catalog has a later record of that server, which `recover` publishes.

## Cost

One more signed file, and one for each changed address.

## Tests

`restored_servers_are_recovered_at_addresses_that_their_backups_lack` in `cli/tests/cluster/lost_layout.rs`. Planted: `restored-members-dial-old-addresses`.

## What else was weighed

Showing the members the profile's layout would not last, since the recovered catalog's layout is newer and has the old addresses.
