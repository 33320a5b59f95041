# PC14: after many changes of administrators, `rotate` failed half way and no server could be replaced

**State:** fixed by a limit. A model found it, checking the promises.

## How it showed

The 23rd change with 16 signers was published, and no ring could take it. The rings went on obeying retired keys, and took no move.

## Cause

Each order carries every change since the founding, and a handover has room for 48 KiB. Nothing checked the sum.

## Fix

`rotate` refuses a change before its nomination unless 10 KiB stay free, even if everybody signs it. So each change succeeds or is refused whole.

## What is left

The number of changes is limited, as `docs/reference/limits.md` says. To lift that, a proof must begin at the appointment that a committee names, which changes the format of orders and every check of one. That was not tried.
The catalog itself does not check the sum, and a cluster that is already past the limit stays stuck.

## Tests

`a_change_of_administrators_that_leaves_no_room_for_orders_is_refused_whole` in `cli/tests/cluster/orders.rs`. Planted bug: `o4-rotations-outgrow-a-handover`.
