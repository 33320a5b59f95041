# CL46: while a split project's first ring is down, a mount of another ring's folder can rename nothing

**State:** open. No fix has been built.

**Found by:** a model, testing clients.

## How it showed

A project had five rings, and two members of the first were stopped. A mount of a folder whose ring shared no server with that one saved and synced a new file. `mv` of that file then failed.

## Cause

Since the fix of [FM10a](FM10a.md), a rename takes a lease, so that it cannot pass another site's lock. All of a project's leases lie in one folder at its top, and so in the ring that holds that name.

## Fix

None. Two were weighed:

- **Rename without the lease if its ring does not answer.** A site that still reaches that ring could then lock the file as it moves, which is FM10a.
- **Keep each lease in its file's ring.** A lease would need a name beside its file, which every listing, copy and publication must pass over. A folder's rename would have to find leases in several rings, and a split could part a lease from its file. Mounts that look in different places would not exclude each other, so all would have to be upgraded at once.

The second is the real fix, and is large. The error is true, and nothing is lost.

## Cost

Renames wait for that ring's quorum.

## Tests

`audit/bugs/CL46.py` shows it.
