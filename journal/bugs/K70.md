# K70: a save waits for over 16 s under power cuts on starved processors

**State:** open

## How it showed

A model's audit first saw it: see [K67](K67.md). In the simulator, two of four primaries lose power for 3 s in every 4, five times, on processors that are 250 times slower. A save then waits for 22.6 s.

## Cause

We traced ring 1 in that run. It has a quorum for 1 s at a time. The two members need 0.3 s to start. In three of the four gaps its leader was one of them, and had to resign, and the next view had begun at all members after 0.7 to 1.2 s.
The next power cut then came before a block was certified. Only the second gap gave a certificate. After the last start, at 35.3 s, the first certificate came 2.0 s later.

So the wait is the 19 s of the faults, and 3.6 s more. No timer in that trace outlasted its cause.

## Fix

None. A start, a change of view and a block of the backlog would have to fit in a second on such processors, which is work on speed.

## Tests

`power_cuts_on_starved_processors_delay_no_answer_by_16_s` in `sim/tests/trials.rs` is expected to fail.
