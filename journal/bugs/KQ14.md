# KQ14: a change of a group that meets a change of administrators ends as a conflict

**State:** fixed

## How it showed

`audit/promise-check/run.py rotates 693 OUT --seconds 40 --more`, at 8d4a41fc. A `keel group add` began 0.6 s after a `keel admin rotate`, with one primary cut off. It exited with 4, and said that two rings lacked the change, since "it no longer applies to the ring's present state".
Nothing was in conflict, and an answer was owed, so that breaks promises P69 and P31. Nothing was lost: the error says to run the command again, which then succeeded.

## Cause

A change of administrators ends the catalog's epoch, and reaches the rings one by one. A ring rightly refuses as outdated what is on the other side of that change, and the client took that refusal as final. It did so in three places, each of which a test showed:

- `import_all_news` submitted a page of the catalog's log from the epoch that had just ended. That failed `group add`, `group remove` and `admin revoke`.
- `import` did the same with one record. `project create`, `project rm`, `admin revoke` and `admin set-owner` all call it.
- `set-owner` and `set-quota` showed an order of the new administrators to a first ring that had yet to hear of them. The members tell it only after a few seconds, if `rotate` has not.

Splits and moves send their orders until they apply, and bringing room already expects this refusal.

## Fix

The client reads the page or the record again, after a fresh read of the catalog, up to 16 times. If a ring refuses an order for a project as outdated, the command tells the catalog's ring and the project's first ring of the published administrators,
as their members would, and shows the order once more. No ring accepts anything that it refused before.

## Cost

A pause of 100 ms and a fresh read for each such refusal. An order that has expired costs a few more requests before it fails.

## Tests

In `cli/tests/cluster/propagation.rs`:

| test | planted bug |
|---|---|
| `a_change_of_a_group_reaches_a_ring_wherever_it_meets_a_change_of_administrators` | `outdated-page-is-not-read-again` |
| `a_record_is_proved_again_if_the_catalogs_epoch_ends_before_it_is_imported` | `outdated-record-is-not-read-again` |
| `an_order_for_a_project_applies_though_its_ring_has_yet_to_hear_of_the_administrators` | `order-fails-before-the-ring-is-told` |

The first replaces a script that depended on timing. It stops the command after each of its steps, and ends the epoch there. The ring's members may do the command's work first, which hides the bug, so it tries each step four times.
