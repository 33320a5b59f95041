# KH21: a retried `DeleteBucket` removed a project that had been made since

**State:** narrowed

## How it showed

The second attempt of one call removed a new project of the same name, with its history, and got 204.

## Cause

The removal carried no token. Retries of puts and deletes had the same fault, since a ring remembers a call under the project's id.

## Fix

A removal has the project's first ring remember its token, while the project is frozen and before the commit. Rings keep tokens when they erase a project, and
now answer a recall there. Every attempt first asks the projects that had the name in the last two hours, and removes only the project that it had looked up before
asking. A retry of a write to an object, or of a change of versioning, asks likewise.

## Cost

One more update for each `DeleteBucket`. For two hours after a name is used again, retries need the catalog and the old project's ring. A ring executes `Recall` and
`Cancel` differently in a frozen or removed project, and takes them with no path. Not measured.

## Tests

`s3::a_retry_does_not_apply_again_in_a_new_bucket_of_the_same_name` in `cli/tests/cluster`. Planted: `s3-removes-a-new-bucket-again`, `s3-retries-in-a-new-bucket`.

## Attacked

A late first attempt still applied in the new bucket. Now every attempt asks, so for two hours after a name is used again each write needs two reads of the catalog and an update in the old ring.
`CreateBucket` has its token remembered too, just after the creation. A `DeleteBucket` retry that fails leaves a mark, for which any other attempt looks while the project is frozen.

The tests are the one above, `s3::a_late_attempt_does_not_create_a_deleted_bucket_again` and `s3::a_bucket_stays_once_a_retry_is_told_that_it_was_not_deleted`.
Planted: `s3-creates-a-deleted-bucket-again`, `s3-removes-a-bucket-after-saying-no`. What no ring can remember is in [KF9a](KF9a.md).

That read of the catalog was fresh, so every write to such a bucket got 503 while the catalog had no quorum, against P37. Now any copy will do that shows the present project. The old project's ring must still have a quorum,
since only it knows whether the call has applied. The test is `s3::a_bucket_whose_name_was_used_before_takes_writes_while_the_catalog_has_no_quorum`. Planted: `s3-new-bucket-needs-the-catalog`.

## Still open

For two hours, writes to a bucket whose name was used before need the old project's ring, against P37.
The test `a_bucket_whose_name_was_used_before_takes_writes_while_the_old_ring_has_no_quorum` in `cli/tests/cluster/s3.rs` is marked as expected to fail.

Only that ring knows whether the call has applied, so a write that went on without it could apply twice, against P73. A first attempt is no exception, since it may arrive after its retry.
Its signature's date could excuse it after half an hour, but that would rest P73 on the tool's clock. A whole fix would copy the old rings' tokens into the new project when it is created, which was not tried.
