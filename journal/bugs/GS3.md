# GS3: a revoked owner went on reading through her link

**State:** fixed. A model found it.

A link is a key of its own, so nothing that ended its maker touched it. Its grant now names the device that signed it, and counts only while that acts for an owner (rule W29). So `unshare`, `revoke`, `device rm` and a site's dismissal all end it, with no list to go through.
That alone let a link come back with its maker: see [LK1](LK1.md).
