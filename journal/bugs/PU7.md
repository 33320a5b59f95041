# PU7: a lock on a shared log fails for good once another mount has written it

**State:** open. A model found it.

Another's save makes a new inode, and the mount refuses a lock on the old one with `ESTALE`. Programs do not open the file again, so one that had a log open lost all ten of its lines. A separate, empty lock file works.

`audit/bugs/PU7.sh` shows it.
