# LK9: a guest's move between rings leaves a symbolic link behind

**State:** open. A model found it.

Only the ring knows that a guest may move no link ([GS1](GS1.md)), and a move between rings goes file by file. The plan should refuse before its first step, since its listing shows the link.
