# LK8: four slow uploads stopped a drop box for its other holders

**State:** fixed. A model found it.

A link had one person's four turns for uploads, and many people share a link. Its uploads now wait only for memory, and its 33rd request is refused at once. One holder can still fill those 32, and the owner's cure is another link.
