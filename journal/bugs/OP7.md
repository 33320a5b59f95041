# OP7: swapping content disks in turn lost a file, though all was said to be well

**State:** fixed

## How it showed

A model, testing the operator's tools, replaced one content disk on each server by the runbook. `keel status` exited with 0 before each refill had begun, and after the fourth no copy was left.

## Cause

`status`, `ok-to-stop`, `/health` and the site each took a member that votes for a safe one.

## Fix

A member works out by itself why it should not count, and reports that as a `Handicap`: its disk is full or stalled, or its content is unchecked or lacking. All four go by that one field.

Two other designs were considered. A durable mark of lost packs would spare a plain restart the wait, but knows nothing of a wiped or restored disk, or of saves that were missed. And counting only a member that has an inventory would
call every member unsafe after each move or split, since rule M3 has them all check again. So the chunks part says whether it withdraws a result for that reason alone.

## Cost

After a start, `status` exits with 8 and `/health` is 503 until the server has checked its content: seconds for a small ring, and about 14 minutes for 10 million versions. A rolling restart took that much longer, until [the mark](../remembering-whole-content.md).
While a version's content is lost on all members, none counts, until that version is erased.

A member that was fetching the latest uploads still counted, until [FS3](FS3.md).

## Tests

`a_member_that_comes_back_without_content_is_no_spare_until_it_has_it` in the simulator, and `a_member_that_votes_with_a_handicap_is_unhealthy` in the server.
