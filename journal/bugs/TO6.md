# TO6: one owner's `accept-loss` silently defeated another's

**State:** fixed

## How it showed

A model found it, testing the runbook. Una lowered Bob's right, and Vera later removed him. A restore lost both. Una ran `accept-loss` first, and Vera's then said nothing and left him in.

## Cause

Una's repetition was dated after the recovery, so Vera's was overtaken. Her client took that for a later decision by a person.

## Fix

At level 4, a change that only lowers rights, and whose guard names an earlier epoch, is dated just after that guard (rule W8). That needs no new operation, so it mends a client of 0.3.0 too. At any level, an overtaken repetition that leaves more than she left is reported.

To repeat with no guard would have needed no level. But Una's `read` could then land after Vera's removal, and let him in again.

## Cost

Below level 4, and after a `project confirm` that lowered him, she is only told. She is also told at each `accept-loss` of a right that a colleague has given back on purpose.

## Tests

`w8_a_repeated_lowering_keeps_its_date_and_a_gift_since_still_stands`, in `execution/tests/execution/confirm_members.rs`, at both levels. `accepting_a_loss_repeats_a_removal_after_an_earlier_lowering_and_erases_again`, in `cli/tests/cluster/lost_layout.rs`.
