# LK9: a guest's move between rings left a symbolic link behind

**State:** fixed. A model found it.

Only the ring knew that a guest may move no link ([GS1](GS1.md)), and a move between rings goes file by file. A plan of several steps that has a link now reads her right, and refuses before its first step.

The test is `w28_w29_a_guest_changes_no_mode_sees_no_old_delete_and_moves_no_half`.
