# OP34: profiles that knew of a removal could neither recover nor reach the removed servers' backups

**State:** fixed

## How it showed

A model found it, testing the operator's tools. A ring's machines were replaced and removed after their last backups, and the new ones were lost. `recover` said that there was nothing to recover from. A new profile could recover, but every other stayed shut out.

## Cause

A directory never forgot a removal, and nobody dialled a removed server.

## Fix

A directory lists a removed server again if a newer layout lacks the removal, and seats that server in an era that began after it. Only the administrators begin an era, so that is their later word. The directory keeps the removal's proof, so `recover` still names the server, and removes it again once it is drained.

A client that cannot read the catalog asks the removed primaries for such a layout. If no listed server has the catalog, `recover` offers to plan with the removed primaries that answer.

## Cost

A removed server sees a client's address while the catalog is out of reach. Administrators who seat a stolen server, not knowing of its removal, now let it in on the servers that knew too. It was a member already, and the command names it. After a lossy recovery of the catalog, founders keep a link to every primary, as added servers do.

## Tests

`profiles_that_knew_of_the_removals_recover_and_read_the_removed_servers_backups` in `cli/tests/cluster/lost_layout.rs`. Planted: `w21-a-seated-server-stays-removed`.

## What else was weighed

- **A true error, and a new profile for everyone.** That was the first attempt, and left every user shut out.
- **Any seat in the newer layout.** A restored catalog announces old members, and anyone can announce the next, so a thief could let himself in.

If the catalog has outlived the ring and still has the removal, the server stays out, as `remove` promises.
