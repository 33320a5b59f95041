# H21: a retried `DeleteBucket` removed a project that had been made since

**State:** fixed

## How it showed

The second attempt of one call removed a new project of the same name, with its history, and got 204.

## Cause

The removal carried no token. Retries of puts and deletes had the same fault, since a ring remembers a call under the project's id.

## Fix

A removal has the project's first ring remember its token, while the project is frozen and before the commit. Rings keep tokens when they erase a project, and
now answer a recall there. Every attempt first asks the projects that had the name in the last two hours, and removes only the project that it had looked up before
asking. A retry of a write to an object, or of a change of versioning, asks likewise.

A write to an object that calls itself the first attempt does not ask. A retried `CreateBucket` may still make an empty bucket again.

## Cost

One more update for each `DeleteBucket`. For two hours after a name is used again, retries need the catalog and the old project's ring. A ring executes `Recall` and
`Cancel` differently in a frozen or removed project, and takes them with no path. Not measured.

## Tests

`s3::a_retry_does_not_apply_again_in_a_new_bucket_of_the_same_name` in `cli/tests/cluster`. Planted: `s3-removes-a-new-bucket-again`, `s3-retries-in-a-new-bucket`.
