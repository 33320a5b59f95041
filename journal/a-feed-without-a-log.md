# A feed without a log

**The problem.** A consumer could only poll with whole listings: 2.3 s of processor time for each look at 50,000 files, and nothing that said who had changed what lately.

## Options

| option | a save pays | expires | verdict |
|---|---|---|---|
| A log of changes in each project's state | one more entry in the map, on the main job's path | yes, so a late watcher must list everything | no |
| Servers push the blocks | nothing | yes | no: a block has other projects' requests, and nothing proves that a filter left nothing out |
| **Walk the map, and skip each node that is no newer than the cursor's root** | nothing | never | chosen: rules Y1 and Y2 |

The map's nodes already had serial numbers, and versions had gained `born`. The price is the proof's size: a node's serial is inside it, so the walk must fetch each sibling on the way to
a change in order to skip it. That is tens of kilobytes for a lone change, and a few hundred bytes each for neighbours. Serials in the links would cut it by ten, and make every other proof larger.

## Holding the query, or polling

The design on paper had secondaries hold a query for up to 30 s. I did not build that. A held query needs a list of waiters in each server, a bound on it, and a hedge that tolerates
30 s of silence, and a liar could still sit on it. So the watcher would need its fresh read every few seconds anyway. A look that finds nothing ends at the root of the project's files.
Five of those a second add 100 ms on average. If tens of thousands of watchers ever run, holding becomes worth its code.

## What the model found

I wrote the Rust from the rules on paper, and `spec/feed.py` beside it. The model broke those rules in its first second, twice:

1. **The cursor was the first page's header.** A later page can show a version from past that header. If a recovery then drops that version and keeps the first header, the cursor is still
   valid, and the version that is current again is never shown. A position now has the first page's height and serial, and the *last* page's mark.
2. **A dropped position stayed in the cursor while its files were read again.** A second recovery, back to the first branch, made it valid again after the consumer had forgotten those files.
   A reset now voids it at once.

The first repair needed a third rule. If the ring splits between two pages, the last header is of one half, and says nothing of the other. So a stretch ends where the range changes.

## Smaller things

- The test with real servers found what the model could not: a page that reached the end of its stretch said that the whole round had ended. So once a cursor had two stretches, the second was never read again, in silence.
- A branch's separator is the shortest run of bytes that tells two leaves apart, and may end inside a character. A page's `from` is text. Cutting the separator back to a whole character
  could repeat a page for ever in a folder of Chinese names, so it is completed to the least character that starts so.
- The query gives only latest versions, so that a page stays bounded. The command then reads each changed file's history for the versions in between. A mount or a sync needs none of those.
- If deleted names ever move to a section of their own, the walk must cover that section too.
