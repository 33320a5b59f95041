# GS2: a copy that saved nothing used up a drop box

**State:** fixed. A model found it.

A bundled save was counted against the link when it was staged. It is now counted when its bundle is published, and one bundle can stage no more than the room.
