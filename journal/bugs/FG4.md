# FG4: S3 tools do not remove a folder that was saved under umask 027

**State:** open

A model found it, testing [GW6](GW6.md)'s fix. The tool leaves empty folders, which are then listed. Nothing is lost.

The gateway gets the same request for `rm folder/last` and for the last step of `rm -r folder`. The first must keep the folder's permissions, and the second must remove it. Three fixes were weighed, and none was built.

- **List each marker that the gateway will not delete.** Readers that take a marker for a member of the folder would then fail on all that such a user saves. The manual promises that it is hidden.
- **Delete the marker.** That is GW6: a private folder comes back readable by all.
- **Delete it, and have the next save into that folder bring it back.** Every put then needs a read for each folder above it, and every other interface needs the same rule.
