# KR97: a member was said to have lost content that its full disk had declined

**State:** fixed

## How it showed

The probe `stays_full` failed P36. `keel status` said "has lost content", and exited with 8, for minutes after the member had room and had fetched everything.

## Cause

A member admits a lack to a challenger only if it believes that it has all content. But it took any finished reconciliation for that belief, even one that had counted missing versions. A failure is forgiven only after 100 passes.

## Fix

Only a reconciliation that lacked nothing counts. Until then the member answers "not yet" for a chunk that it lacks, and its own report tells the operator how many versions those are.

## Cost

None against a liar, which could always answer so. Twenty such answers in a row are reported, until the first pass.

## Tests

`a_member_is_not_blamed_for_content_that_its_full_disk_declined` in `sim/tests/lost_data.rs`. Planted: `full-member-fails-challenges`.
