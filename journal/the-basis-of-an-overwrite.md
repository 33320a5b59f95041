# The basis of an overwrite

**Decided:** an overwrite in a mount is based on what its author last had of the file. An author that had nothing gets the oldest version that was read here since the last overwrite. This holds. The code is `mount/src/basis.rs`.

## The problem

No call says where a program's bytes come from. [WN1](bugs/WN1.md), [FM13](bugs/FM13.md), [FM14](bugs/FM14.md) and [WN1a](bugs/WN1a.md) each added a case to one basis for the whole mount. That missed a loss ([FM13a](bugs/FM13a.md)), and left copies where sites only took turns ([FT5](bugs/FT5.md)).

## The options

Each was judged by hand against the scripts of those bugs. A colleague saves at each "...".

| rule | `cp f x` ... `grep`; `cp x f` | an earlier `cat f` ... `sort f > t; mv t f` | each turn: ... `sort f > /tmp/t; cp /tmp/t f` |
|---|---|---|---|
| the mount's last read | **lost** | right | right |
| only the writer's own read | right | a needless copy | a needless copy at each turn |
| the oldest read since the last overwrite | right | a needless copy | right |
| that, unless an author has its own | right | right | right |

The authors are the processes that have the file open for writing, or wrote the file that is renamed onto it. Any that is behind makes the copy. So does a renamer, or an ancestor with a lock, that has an old version of its own.

At first the *newest* of all those counted, and a child's read counted for its ancestors. Both were wrong guesses, and lost saves ([FM21](bugs/FM21.md), [FM22](bugs/FM22.md)). A child's read then only voided its ancestors' last write, and that lost saves too ([FT12](bugs/FT12.md)). It now counts for no ancestor. The table's third column holds only if nobody reads a turn's result ([FM23](bugs/FM23.md)).

Letting a lock void every earlier read was weighed. A program that reads once, and locks only to save, would then replace a colleague's work. Process groups and sessions were weighed as authors: all of a script shares one, `grep` included.

A first try knew a process only by its id. FT7's own script then failed: its shell writes a file, and runs `cat` by `exec`, which looked like Git reading back its message. Asking for the same program too still lost a file that its writer had copied out, so that exception is gone, and every read counts.

## What no rule can do

Some pairs of uses make the same calls. Then the copy is kept if the mount knows of an older version that a program here may still hold, since a needless copy loses nothing. If the writer itself has read the colleague's version, it is believed.

## Cost

Once a colleague has saved a file that was read here, each `open` of it reads `/proc` for each ancestor, and each new process's first `open` drops the file's pages from the kernel. That lasts until it is overwritten here. A read-only mount does none of this, and no longer keeps any note of reads. Nothing was timed.
