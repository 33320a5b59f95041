# B7a: a header that was certified under wrong clocks passes for recent

**State:** fixed as far as it can be. The rest is among [the assumptions](../../docs/understand/guarantees.md#assumptions).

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

### A fall ends the epoch

The proof is about a reader who has heard nothing since the error. But a wrong date is mostly hours or years away, and a client reads the catalog every hour. So rule H7 gives it something to hear: the fall is a handover, and the members announce it.
They announce for as long as the ring has a span ahead of its time, which needs no memory of their own. A liar cannot end epochs this way, since only a time that H3 and H5 both allow can be a fall.

`restore --at` was meant to compare steady times. That alone is wrong in two ways. A moment in the ring's pause has the dates of the wrong span, and so got that span's steady time. And the ring may have been off before and after the error, which no steady time shows.
So a date that was taken back becomes an interval: no earlier than the believed span before it plus the time run since, and no later than the fall less the time run until then. With no outage those meet.
A moment inside the interval leaves the file alone. That replaced the guess from a newer version with an older date.

Doubting both spans of a fall was weighed, since clocks can also fall wrongly, into an outage. Then one error would put every later version in doubt for good. So the later span is believed.

## Cost

A machine whose clock is over 7 minutes slow gets no plain reads. It could not save before either.

## Tests

In `sim/tests/retention.rs`: `a_header_that_was_stamped_far_ahead_does_not_pass_for_recent`, with the planted bug `h5-future-header-is-recent`. The test that begins with `h7_` has the date near, and the planted bug `h7-a-fall-ends-no-epoch`.
In `client/src/handle/past.rs`: `a_version_with_a_wrong_date_may_have_been_the_latest_at_an_earlier_moment`, with the planted bug `h5-restore-believes-a-wrong-date`. It tests the judgement and not the command, whose tests cannot set a server's clock.
