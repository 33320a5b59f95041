# Late acknowledgements

**Decided:** a primary goes on acknowledging each read of votes. Holding acknowledgements back saves packets, and costs large files most of their speed.
**Status:** not built in. [The patch](late-acknowledgements.patch) has the trial, with `X_ACK` as the longest gap in ms.

**The problem.** A connection for votes carries data one way, so no acknowledgement rides on a reply. A model's study turned `TCP_QUICKACK` off there, and counted a seventh fewer packets between sites.

But a primary times those acknowledgements, to see a queue on its own link (`machine/src/flow/uplink/spare.rs`). It tolerates 10 ms, and Linux holds one back for up to 40. So we also tried holding them only while votes come under 8 ms apart.

Two runs of each, in turn, on a busy machine, with `--wan packets`:

| acknowledgements are held | packets, in thousands | a large save, MB/s | a cold read abroad, MB/s |
|---|---|---|---|
| **never** | 394, 312 | 12, 11 | 39, 39 |
| while votes come under 8 ms apart | 297, 289 | 7, 6 | 14, 13 |
| always | 312, 266 | 4, 4 | 10, 9 |

The packets are of `peak-updates.toml --load 0.1` with 32 projects, for 8 s. They vary with the machine's load, since ticks lengthen. The rates are of `keel-lab large --megabytes 150 narrow.toml`.

**A wrong guess:** that the pacer's shortest delay of each period would hide the few late ones. Probably a light load's votes come in short bursts, and the last of each waits the whole 40 ms.

**What stands in the way** is that the pacer has no other clock for its link. With delays from timestamps in the heartbeats, the patch's last row would be free.
