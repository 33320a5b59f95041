# G4c: a ring that is slow and idle turns saves away

**State:** fixed by [credit](../credit.md). The rest describes the earlier code.

## How it showed

In the simulator, one client saved twice a second to a ring that had nothing else to do. With a network 700 ms slower than configured, 7 of 120 saves failed, and with 1.2 s, 96 did.
Each error said truly that the outcome was unknown.

## Cause

Rule L10 takes any delay for an overload. A request that is proposed and not yet certified counts as its author's backlog, so a ring whose saves take over 2 s turns the next one away.
A reply that is still on its way after 2 to 4 s counts as the leader's silence, and narrows the client's window.

## Fix

A leader that holds fewer than 256 requests turns a user away only if one of her old requests still waits to be proposed. That alone left up to 9 failures at 1.2 s, and 59 at 1.5 s.
So a client also undoes a halving of its window if the leader's word that it kept the first copy arrives before the second retry.

No save then failed at 1.2 or 1.5 s, with three seeds each. Slow disks were not measured.

A review found two flaws in how a client leaves an overload. The late word also undid narrowings that other saves had justified since. And a witness that turned a save away did not count as overloaded,
so that save could end the client's caution. Both are mended.

At 2 s, up to 9 of 120 saves still fail, which stays open. All nine began 12 to 16 s after the network had slowed, and failed after 10 s in the client's throttled window. The ring changed its leader in that run, as in [K41](K41.md).
With a seed in which it did not, none failed.

## Cost

Leaders and clients hold back less in a real overload. The simulator's trials pass unchanged. Of two runs of [G4](G4.md)'s script, one was as good as before. The other, on a swamped machine, was much worse, and we have not shown
that the load alone was to blame. [G4b](G4b.md)'s long overload was not run again.

## Tests

`a_ring_that_is_slow_and_idle_takes_two_saves_a_second` in `sim/tests/views.rs`, and `only_the_leaders_late_word_that_it_kept_the_first_copy_undoes_a_throttling` in `client/tests/core/updates.rs`. The planted bugs are
`overload-a-slow-ring-counts-as-full` and `overload-a-late-reply-counts-as-silence`.
The review added `a_late_reply_undoes_no_narrowing_that_another_update_has_justified` in `client/src/core/save/window.rs`, and `a_save_that_a_witness_turned_away_does_not_show_that_an_overload_is_over`,
with `overload-a-late-reply-undoes-any-narrowing` and `overload-a-witness-that-turns-away-is-not-overloaded`.

`an_idle_ring_whose_round_trips_are_four_seconds_late_takes_two_saves_a_second` in `sim/tests/views.rs` is expected to fail.
