# GU6: two sites both rename one folder, and both succeed

**State:** open. A model found it.

One gets the files, and the other a new, empty folder. No bytes are lost. It showed in 2 of 20 races, and in none of 20 if the folder had a marker.

The cause, from reading the code: `rename_here` first saves a marker under the old name if there is none. After the other site's move, that makes the folder again. A guard on that save, that the folder still has a file, may cure it.

`audit/bugs/GU6.sh` shows it, and can miss it.
