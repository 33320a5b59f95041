# SC1: a member that refills one ring is accused in its others

**State:** open

## How it showed

A member starts with an empty disk, and one of its rings takes over about 90 s to copy. `keel status` then says that it does not show its content, in the rings that it has finished. Those show no fault to spare.
With 5 million files that lasted for over ten minutes. With one large file it did not show within two.

## Cause

`chunks/src/challenge.rs`. Members challenge it in the ring that it is copying. Its honest `NotYet` counts as unanswered, and 20 in a row make it evasive. The record is the server's, so the doubt is shown against every ring in which it votes.

## Fix

None.

## Cost

A false alarm for the rest of the copy. At full size every refill is that long.

## Tests

`audit/bugs/SC1.sh`, which is expected to fail.
