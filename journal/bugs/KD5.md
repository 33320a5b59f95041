# KD5: stallers stretched a reader's waits until no read reached an honest server

**State:** fixed

## How it showed

Three liars at the reader's site gave two late answers, and then only chatter. Every later read waited 2, 4 and 8 s for them, and failed at 10 s.

## Cause

The waits doubled with no regard for the deadline. A read that failed held nothing against any server, so the next one took the same route.

## Fix

A read may have to pass two secondaries and f members. So each server gets at most an equal share of the time that is left among those still to be tried, whatever its wait, slack and
hold would allow (`Ctx::share_of_time`). A share is at least 1 s. For timeouts too short for that, a failed read counts a miss for each server that it waited for, and later reads begin elsewhere.

K81 asked for the wait to be taken from measured answers. It is: each answer lowers the carried wait to the time that it took. The harm was that nothing bounded it when no answer came.

## Cost

When no server answers, a read may send a request or two more, within the same bound of 9. After an outage a site's secondaries may be doubted, until each has answered a probe.
The first read that meets such liars still takes about 7 s.

## Tests

In `client/tests/core`: `stallers::stallers_that_first_answer_late_cost_only_time` and `stallers::reads_whose_timeout_is_too_short_to_pass_the_stallers_soon_begin_elsewhere`.
For K81, `reads::slow_answers_make_a_later_read_wait_no_longer_than_they_took`. Planted: `stallers-take-all-the-time`, `failed-read-blames-nobody`.
