# Our own agreement core

**Decided:** Keel has its own chained, pipelined PBFT, and uses no existing engine.
**Status:** holds. **Code:** `consensus/src/pbft/`.

**The problem.** A ring needs pipelined Byzantine agreement whose commit votes are a certificate of the
*result*, with many rings on one server. Agreement is the easiest part of Keel to get subtly wrong, so we
looked for an engine before we wrote one.

## The options

| engine | why not |
|---|---|
| CometBFT | One block at a time, and the result is signed only in the next block. On our topology it held 3,000 writes a second. |
| BFT-SMaRt | One batch at a time, on the JVM. At 5,000 writes a second it took 219 ms at the median where the network costs 66. |
| Malachite, SmartBFT | One height in flight. Read, not run. |
| commonware-consensus 2026.10.0 | It works, and came close. We tried it with seven members led from hamburg, where the network costs 136 ms. |

What the trial of commonware measured:

| | commonware |
|---|---|
| proposal to certificate at 20 blocks a second, fast disk | 144 ms, and on average 25 ms waiting for the next block |
| the same with 5 ms syncs | 227 ms; it could not go past 23 blocks a second |
| CPU, and serial syncs, per block and member | 3.3 to 3.8 ms, and 8 |
| 16 busy rings on a server | 13 blocks a second each, at 2.8 s |
| an 80 ms signer | about 6 blocks a second |
| gap when the leader dies (simulated) | 575 ms |
| a slow leader replaced after (simulated, with a watchdog of ours) | 0.9 s |

The trial's own verdict was to use it, unless a server needs many rings or has slow syncs. Keel has both.
Each engine keeps its own journal, so rings cannot share a sync. Its signing call blocks and takes one vote,
so rings cannot share a signature. Deposing a leader, fresh reads, and abstaining after a restart could all
be made to work, but only through behaviour that it does not document, and five of its last six releases
broke its API.

## What we chose

Chained, pipelined PBFT in `crates/consensus`, with no IO and no clock. Two syncs a block, shared by all rings;
one signature for everything that waits. It was a bet, since there was no core of ours to measure, and the
table above is what it had to beat. [Earlier figures](earlier-figures.md) sets the two side by side.

The price is that the proof of safety is ours to keep. It is in
[docs/protocol.md](../docs/protocol.md), and the simulator runs the very code that it describes.
