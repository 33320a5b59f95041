# JA4: after a second recovery from a dropped handover, joiners need empty disks

**State:** open

A server whose chain lacks a dropped handover cannot verify a state from that epoch. See [the highest era wins](../the-highest-era-wins.md).

**Tests.** None, since nobody has reproduced it.
