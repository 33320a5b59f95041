# LK2: the manual's `curl` lines failed with a printed link

**State:** fixed. A model found it.

A link's address ends in a slash, and `LINK/name` adds another. The site took that for a part of the name, and `curl -O` saved the error as the file. It now passes over those slashes, and the manual's lines have `-f`. The tests had joined the name with no slash.
