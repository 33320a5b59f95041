# PU13: tools stop in a mount for want of a hard link

**State:** open for hard links, and fixed for pipes and sockets. A model found it.

`mknod` and `link` gave `EPERM`. So STAR and Snakemake's `pipe()` stopped, and `tar x` and `cp -a` left out a file's second name.

**A pipe or a socket** is now a node that only this mount has, until it ends. The kernel carries its bytes. While it lasts it hides a colleague's file of the same name. The test is `pipes_and_sockets_stay_in_their_mount`.

**A hard link as a copy was tried, and undone.** It was made exclusively, shared its source's chunks, and was refused for a file that was open for writing. But programs trust a `link` that succeeds. Git checks the inode and dies ([TL1](TL1.md)), and libarchive writes through the second name, which left the first empty ([TL4](TL4.md)). An error is better than wrong bytes.
A true hard link needs two names of one file in the ring's state. `audit/bugs/PU13.sh` shows what is left.
