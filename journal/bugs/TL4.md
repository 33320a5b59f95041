# TL4: an archive that was unpacked in a mount left hard-linked files empty

**State:** fixed. A model found it, with `bsdtar` and a cpio archive.

That format has a file's bytes with its last name. So the first name was made empty, the second was linked to it, and the bytes were written through the second. [A hard link was a copy](PU13.md), so the first stayed empty, and every command exited with 0.

Refusing an empty source would have ended only this case, since any program may link first and write later. [TL1](TL1.md) has the fix and the test.
