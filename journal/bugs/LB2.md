# LB2: a contended copy silently went file by file

**State:** fixed. A model found it.

After four bundles had been overtaken, a pass took turns, and so gave up being all or nothing. It now waits for a random, growing time between seven tries, and then fails.
The ring could let an unconditional save take a later number. But the client has printed and recorded the staged number by then.
