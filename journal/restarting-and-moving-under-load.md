# Restarting and moving under load

**Decided:** the lab times rolling restarts and moves under load, with real processes.
**Status:** a record of measurements. A restart missed its bar of 500 ms. **Code:** `lab/`, `consensus/src/replica/membership.rs`.

**The problem.** A rolling restart may stall no ring for over 500 ms, and a move may add no more than 150 ms to the worst p99. Both had
been timed only in the simulator, where a restart's longest wait was 414 ms. The lab could not stop a server gently, nor run an
operator's command beside its load. Now it does both. The figures are in [Earlier figures](earlier-figures.md#operations).

## A stopping server has children too

The first real run, of `quiet.toml --load 0.5` on a crowded machine, had a stall of 461 ms. But fresh reads took up to 1,130 ms, and a
save took up to 1,247 to be readable elsewhere. The slow reads were all at the sites that the restarted primary fed.

| | why not |
|---|---|
| leave a parent when its link breaks | protocol logic is not told of links between servers, and the pushes have stopped by then |
| compare with witnesses more often | every secondary would pay all the time, for something that is planned |
| **the parent says farewell** | one more message. A liar gains nothing, since only a child's own parent can send it away |

With that, the same run had 574 ms for the slowest fresh read, and 364 for the spread. Its stall was 538, so single runs differ by more
than the margin to the bar.

## Why the stall is still over

A change of leader takes one delay for the statements, and then a whole save. A request that was on its way in the old view has already
waited for up to another save. With 75 ms between sites that comes to about 500 ms before any queue, and the longest stalls of all three
runs were at the stop or the return of Tokyo or Singapore. It happens twice for each ring, since the home member leads again when it is
back. Getting well under the bar needs a leader that passes its unfinished blocks on, and that was not built.

## The move

We expected the copying to hurt. In the drain, the first five seconds of copying had a worst p99 excess of 63 ms. The next five, with the
longest stall, had 210. We take that for the handovers, which come close together when rings are small, but did not show it. A move of
terabytes has not been run.
