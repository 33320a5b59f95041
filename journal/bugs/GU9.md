# GU9: `sed -i` fails where a split cuts its folder

**State:** open. A model found it.

A rename between two rings is `EXDEV`, and only `mv` then copies. `sed -i`, `rsync`, Git and editors rename a temporary file within its folder, and fail if a boundary lies between the two names. Nothing is lost.

[A patch](../a-rename-between-rings.patch) makes such a rename a copy and a removal, under the old name's lease. Of two sites that race for one file, just one wins. It was not kept, since P104 says that nobody sees half of a rename: both names show for a round trip, and for good after a kill or a lost answer. The random test of order failed on the last of those.

The cure is one update that spans two rings, or splits that avoid folders of few names.

`audit/bugs/GU9.sh` shows it.
