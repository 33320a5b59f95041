# SE2: after a restart, a stand-in keeper hides its map from a recovery

**State:** fixed.

## How it showed

A model that tested [the new caches](../a-secondary-is-a-cache.md) found it. A site's first secondary was down, and the second had kept the map. After a restart the second showed nothing, and a recovery from older backups kept none of 301 files.

## Cause

Two guesses stood in for one fact. A start took any stored state with a root for whole, and only a keeper of the moment showed its state. The second guess hid the first one's mistakes, and also hid good states.

## Fix

A secondary shows the last state whose latest changes it had, whatever its duty now. Each checkpoint names that state (`Write::Keeping`), and the collector spares its nodes. A former keeper drops it ten minutes after another has taken over.

| option | verdict |
|---|---|
| Walk the stored state at each start, and show it if it is whole | A full cache lacks old nodes, and is still of use to a recovery. |
| One bit with the checkpoint | A restart in the middle of a fill would lose the earlier state. |
| Store only the kept state | Rule R1 needs the newest header, and the search for erased content the newest state. |

The tester's other leads:

- **Two secondaries at a site.** The second followed only on demand, and never kept. The first two now always follow.
- **A split.** A child ring's state counts as kept only if its parent's did. This has no test.
- **A slow member** could draw out a fill for ever. A fill now compares its sources, as a member's copy does.
- **A full cache** that has dropped a change stops a recovery, which says to name that secondary. That now has a test.
- **The search for erased content** does empty the cache of a secondary that takes only headers. We left that: it pulls through its site's keeper, which has the same chunks.
