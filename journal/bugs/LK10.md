# LK10: a guest's mount took `ln -s`, and then saved nothing

**State:** fixed. A model found it.

The ring refuses a guest's symbolic link ([GS1](GS1.md)), and the mount's later changes waited behind it. The call now fails with `EPERM`. The mount asks for her right once, at its start, so a writer who becomes a guest meanwhile can still meet the stall.
