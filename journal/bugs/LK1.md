# LK1: an ended link worked again when its maker was an owner again

**State:** fixed. A model found it.

A link counted only while its maker was an owner ([GS3](GS3.md)), but nothing removed it. A ring now removes her links in the step that takes her ownership (rule W29). A revoked or ended key never comes back, so its links stay in the ring until their time is up, and `keel link ls` leaves them out. `keel project members` still lists those.

| option | why not |
|---|---|
| Note when she last became an owner, and compare the link's date | A later ring hears of both in its own time. |
| A count of her ownerships in each grant | It changes the grant's format, and the rings' counts must agree. |
| **Go through the project's grants when an owner leaves** | Chosen. It is rare, and its cost grows with the project's guests and links. Nobody has timed it. |

The list of grants is that from before the block. A later ring that catches up may execute a link, its maker's leaving and her return in one block, so a block also remembers its own links.
