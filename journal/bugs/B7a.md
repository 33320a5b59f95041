# B7a: a header that was certified under wrong clocks passes for recent

**State:** narrowed

## How it showed

In the simulator, a ring certified a time a year ahead, and then fell back. Secondaries that heard nothing more answered a read with `--max-stale 10s` from that header, with a version that had long been replaced.

## Cause

A plain read checked only that a header was not too old. Since the fix of [B7](B7.md) a ring goes on saving after such a header, where it used to stop.

## Fix

A client refuses a header that is ahead of its clock by over 7 minutes and by more than `--max-stale`, and accuses nobody of it.

Once the wrong date is that near, the header passes again, until `--max-stale` after the last wrong date. Nothing in the header tells it from a true one, so only a fresh read or the user's floor can.
[protocol.md](../../docs/protocol.md#headers-and-blocks) proves that no plain read can.

A margin of 3 s in place of 7 minutes was tried, and not kept. The test that is expected to fail then passed, but only because it reads 90 s after the error. With clocks that had been 480 s ahead, the same read was made in runs of its own every 10 s from 400 to 500 s,
and showed the replaced file at 470 and 480 s. So a smaller margin shortens that time and cannot end it. It would also take plain reads from every machine whose clock is slower than `--max-stale`, against promise P21.
Two other ideas fall to the proof, and were not built. A secondary could refuse a header that came from the future, but a lying one would not. A reader could ask the members first, but one who gets no answer must still read, by P21.

`restore --at` took a version that was saved under wrong clocks to be of its wrong date, and so restored the one before it. A version was truly saved before each newer one, and before now. So if the first version that is dated after the moment
is dated later than one of those, the file is now named and left alone. Once the wrong date has passed, a file that was not saved again before then shows no such sign.

## Cost

A machine whose clock is over 7 minutes slow gets no plain reads. It could not save before either.

## Tests

In `sim/tests/retention.rs`: `a_header_that_was_stamped_far_ahead_does_not_pass_for_recent`, with the planted bug `h5-future-header-is-recent`. The test of the same name with `_when_its_date_is_near` is expected to fail.
In `client/src/handle/past.rs`: `a_version_with_a_wrong_date_may_have_been_the_latest_at_an_earlier_moment`, with the planted bug `h5-restore-believes-a-wrong-date`. It tests the judgement and not the command, whose tests cannot set a server's clock.
