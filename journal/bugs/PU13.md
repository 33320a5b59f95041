# PU13: tools stop in a mount for want of a named pipe or a hard link

**State:** open. A model found it.

`mknod` and `link` give `EPERM`. So STAR and Snakemake's `pipe()` stop, and `tar x` and `cp -a` leave out a file's second name, and fail. A pipe would need nothing from Keel, since the kernel carries its bytes.

`audit/bugs/PU13.sh` shows it.
