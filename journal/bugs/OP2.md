# OP2: `ok-to-stop` counted a member whose disk was full

**State:** fixed

## How it showed

A model, testing the operator's tools, filled one disk, and stopped the server that the command allowed. The ring then saved nothing.

## Cause

A full member of an idle ring votes for its empty blocks.

## Fix

That of [OP7](OP7.md).

## Cost

None.

## Tests

`a_full_member_is_no_spare_and_two_stop_an_idle_ring`, in the simulator.
