# NR8: at a site that is cut off, someone else's project makes a member's list fail

**State:** open

## How it showed

A model found it. With one member and a secondary in reach, `keel ls --max-stale 1h` printed her projects after 10 s, and exited with 5. S3's list of buckets failed. 569b872d listed both at once.

## Cause

Since [TR5a](TR5a.md), "no right" has no proof, and needs f+1 members (rule Q9). So does a ring's list of her projects (rule Q11), and the command then asks about each project as it did before.

## Fix

None. To believe one server would let it hide a project from the list, which is a wrong answer. The cure is a proof of no right that names nobody. [A user's own projects](../own-projects.md) has a design for one.

## Cost

It breaks P21 for the list of projects. Files can be read all the while.

## Tests

`audit/bugs/NR8.sh`, which is expected to fail.
