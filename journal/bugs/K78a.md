# K78a: in the full storm, a large save got no answer while its ring split

**State:** open

## How it showed

`audit/machines.py full-storm` with seed 1, at 2dbb5226. Two conditional saves of 65,537 bytes began at 59 s, in a ring of seven, a second after two sites had lost power for 2 s. A split was certified 2 s later, and seats were moving.
One ended as a conflict after 21 s, and the other as unknown after 30 s. Smaller saves to the same project were answered within 8 s throughout, and so were large ones that began later. That breaks promises P32 and P82.

## Cause

Not traced. The request was signed at once, and its error names only five servers, of which one "does not serve this ring". So the client may have stayed with an old epoch, or with receipts of the undivided ring.
The storm's later faults fell in the same 30 s: another power cut of two sites, and two partitions.

## Fix

None was tried.

## Cost

Time. The storm lost nothing, and no answer was wrong.

## Tests

None. It was seen once, in a storm of six minutes, and no smaller case is known.
