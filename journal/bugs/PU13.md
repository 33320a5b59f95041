# PU13: tools stopped in a mount for want of a named pipe or a hard link

**State:** fixed. A model found it.

`mknod` and `link` gave `EPERM`. So STAR and Snakemake's `pipe()` stopped, and `tar x` and `cp -a` left out a file's second name.

**A pipe or a socket** is a node that only this mount has, until it ends. The kernel carries its bytes. While it lasts it hides a colleague's file of the same name.

**A hard link is a copy,** as it is in `keel cp -r`. It is made exclusively, since programs lock by `link`, and it shares its source's chunks. A later write through one name does not show under the other, and the manual says so.
A file that is open for writing still gets `EPERM`: after `ln log log.1; rm log`, its writer's bytes would go nowhere. So does a symbolic link, whose copy would pass for this user's own.
Lock libraries that compare inode numbers or count links, such as `lockfile-create`, still get no lock. That is by reasoning.

Git now links its objects where it renamed them. Each is one update, as before.

**A trap.** A rename in a new folder hands its bytes to the change that it replaces, and that hand-over drops bytes that are in Keel. No file in a new folder had had any. Such a rename now goes through Keel.

67 more of pjdfstest's cases pass. The tests are `mount/src/tests/hard_links.rs`, and `pipes_and_sockets_stay_in_their_mount_and_a_hard_link_is_a_copy`.
