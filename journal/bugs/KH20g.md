# KH20g: a division by figures that are out of date lets a project exceed its limit

**State:** fixed, by [a recount](../dividing-a-quota.md). What follows is about the rules before that.

## How it showed

By reading, and then in a test of the rules. A quota of 50 bytes was divided equally between two empty rings. Before that arrived, one of them saved 50 bytes under the old quota. The other then saved 25.

## Cause

Whoever sets a limit divides it by the ledgers that she has just read. A ring may have grown since.
A ring that holds more than its new share cannot take that from the others. The excess lasted until somebody set the limit again, and every change of another setting took the same risk.

## Fix

Rule W14. The command reads the ledgers again once every ring has the limit, and divides it again until no ring is over its share, or no ring has room. Only a command that names a limit divides it.

Saves that are made before the command ends can still exceed the limit. A project that is over its limit, or looks so, was [KH20h](KH20h.md).

## What is left

**No rule keeps such saves within a lower limit.** Two empty rings have 50 bytes each of a quota of 100, and cannot reach each other. In one run the owner has begun to set a quota of 50, and her request is still on its way. In another she has not.
A writer saves 50 bytes in each ring. The rings have the same inputs in both runs, and in the second [promises](../../audit/PROMISES.md) P27 and P37 demand that both saves apply. So the new quota meets a project of 100 bytes, as if the saves had come before the command.

**That does not excuse exceeding the old limit too.** One ring has all the room of a quota of 100, and the same quota is set again. The other takes its new share of 50 and fills it, while the first has yet to hear of that and fills 100. The rings hold 150 bytes.

Two rules for the rings were written against this, and run with all the tests of execution. Neither was kept.

| | no ring grows after a division until a writer asks for a hold (W15's mark, always) | no ring grows beyond its old share until then |
|---|---|---|
| the first case, 75 bytes under a new quota of 50 | mended | still fails |
| 150 bytes under a quota of 100 | mended | mended |
| the same, if a writer asks for the hold without reading the other ring | **150 bytes** | **150 bytes** |
| a save of 1 byte in an empty project, with no word from the other ring | **refused** | saved |
| a save of 51 bytes after the quota rose from 100 to 1,000, likewise | **refused** | **refused** |

So both break P37, and spread [KH20i](KH20i.md) to projects that were never full. And both trust any writer, since a ring cannot check what she has read. An owner's command could ask for the holds itself, but an administrator who sets a cap has no right to.

A sound form of the second rule seems possible, and was not built. A ring would keep its old share until it has been shown every other ring's certificate that it has the division and is within its new share. That needs a new request and a new note in the state,
and the members would have to submit it by themselves, as in W5, so that a command that is killed still takes effect.

## Cost

One more read of the ledgers for a cap. Dividing a cap again needs the administrators' signatures again. After 16 divisions the command ends with an error, and says to run it again.

## Tests

In `cli/tests/cluster/settings.rs`: `a_save_at_any_step_of_setting_a_quota_leaves_no_room_beyond_it`, `a_cap_that_was_divided_by_old_figures_is_divided_again` and `a_change_of_another_setting_leaves_the_shares_of_a_quota_alone`.
The planted bugs begin with `w14-`. `a_ring_that_grows_while_a_quota_is_divided_leaves_the_project_within_it` and `a_project_stays_within_a_quota_that_is_set_again_unchanged` in `execution/tests/execution/room.rs` are expected to fail.
