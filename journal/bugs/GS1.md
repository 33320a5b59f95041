# GS1: a guest's symbolic link led a member's read out of the folder

**State:** fixed. A model found it.

A link was bounded by its project, which was safe while every writer could read all of it. A guest saved `paper/draft -> ../secret`, and the owner's `cp` inside `paper/` then copied the secret there.

The ring now refuses a guest's symbolic links, and her moves of one, which could turn `../x` outward (rule W28). We thought of following a link only as far as its author may read. That needs others' rights at each read, and breaks a former member's links. Allowing only targets with no `..` fails too: the ring does not have the bytes, and such a target may be the owner's own outward link.
The same check refuses names with an empty, `.` or `..` part (GS4).
