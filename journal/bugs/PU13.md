# PU13: tools stop in a mount for want of a named pipe or a hard link

**State:** open. A model found it.

`mknod` and `link` gave `EPERM`. So STAR and Snakemake's `pipe()` stopped, and `tar x` and `cp -a` left out a file's second name.

**A pipe or a socket that only its mount has was tried, and undone.** The kernel carried its bytes. But `mkfifo` returned, a kill lost the name, and `keel unmount` exited with 0 though Keel lacked it, which breaks P101. It also hid a colleague's file of that name, and had a bug of its own ([TL7](TL7.md)).
Keeping it in the journal would survive a kill, but no mount could ever save it. Saving it needs a new kind of file, which 0.3.0's clients cannot read. `a_pipe_or_a_socket_is_refused_since_keel_could_not_save_it` tests the refusal.

**A hard link as a copy was tried, and undone.** It was made exclusively, shared its source's chunks, and was refused for a file that was open for writing. But programs trust a `link` that succeeds. Git checks the inode and dies ([TL1](TL1.md)), and libarchive writes through the second name, which left the first empty ([TL4](TL4.md)). An error is better than wrong bytes.
A true hard link needs two names of one file in the ring's state. `audit/bugs/PU13.sh` shows both.
