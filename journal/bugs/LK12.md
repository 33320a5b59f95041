# LK12: refused uploads spend a drop box's allowance

**State:** open. A model found it.

[GS5](GS5.md)'s bound counts each chunk that a member is sent, saved or not. After about 21 times the box's room, every member declines, while the box still shows room. The client then waits out its time, and blames the servers. A new link mends it.

Whoever does that on purpose could as well fill the box. But the refusal should be prompt and say why, which needs a reason of its own in `Declined`. And a client should look whether the name is taken before it sends large content.
