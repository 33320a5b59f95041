# GU8: a mount ran a file that its owner may not run

**State:** fixed. A model found it.

Without `default_permissions` the kernel asks only for any `x` bit, so a file of mode 655 ran. `open` now checks the owner's bit if its flags have `FMODE_EXEC`.

The same comparison with a disk found two more differences, which remain: an open with access mode 3 of a read-only file succeeds, and so does `chgrp` to another's group, which changes nothing.

Test: `a_mode_keeps_the_mounts_owner_from_writing_unless_she_is_root`.
