# K49: any listed server can fetch every project that is not private

**State:** a stated limit, with a safe default on offer

## How it showed

A primary with no seat in a ring asked a member for a chunk, and was sent it.

## Cause

A mirror serves states, blocks and content to any listed server.

## What was done

The fetch is still allowed. Refusing primaries without a seat would hide nothing while any secondary may follow any ring on demand. It would also have to let through a joiner, and the servers that a recovery copies to, which may ask
a holder that has not seen the order. A mistake there loses a ring. And a cache that serves plain bytes has them, whatever it was asked to prove first. Only encryption helps.

So the fault that remained was that nobody was told. `project create` now says who can read the project, and `keel admin private-by-default on` makes new projects private from the command, S3 and the web site.

The rule is a record in the catalog, read fresh at each creation. A field in the founding file could never change, and a setting in each profile would miss the gateways. The catalog does not enforce it, since `--plain` must stay possible:
private projects cannot be shared with groups. The library's `create_project` and `create_private_project` say which they mean.

The first version let an existing project decide in both directions. Then `project create trial` succeeded on a private `trial`, which an older test rightly calls a conflict. Now only an existing plain project overrides the rule.

An S3 tool that was cut off between a private project's founding and its first key would have been told that the bucket exists, and could never have saved in it. `CreateBucket` now finishes that step.

## Tests

`defaults` in `cli/tests/cluster`, and `any_listed_primary_can_fetch_a_projects_stored_content` in `reads/tests/reads`, which pins the limit.
