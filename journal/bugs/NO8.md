# NO8: a file that was moved to another project gets no fallback

**State:** open. A model found it, trying to break rule F10. Before [that rule](../older-bytes.md), a restored member set such a version aside.

## Cause

A move between projects or rings is a copy and a delete. A deleted file's fallback is noted only if its own ring lacks content, and stays only while its own project does. The loss shows elsewhere, perhaps on other servers.

## Fix

None. A delete would have to say where the file went, and the member would have to ask that ring for its bytes. Keeping every deleted file's version after a recovery would have no end.

## Tests

`audit/bugs/NO8.sh`, which is expected to fail.
