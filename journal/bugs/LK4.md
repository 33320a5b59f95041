# LK4: the site told a drop box's holder the first ring's room

**State:** fixed. A model found it.

Each ring counts a box's room for itself. The site now asks the ring of the file, and for the page that of the folder's start. It still asks the first ring whether a link works, so a link needs that ring's quorum at a site.
