# A review of snapshots, jobs and the Python package

A model that wrote none of this code made this review. It read the code against promises P19, P110 to P115 and P120 to P129, and ran commands against a demo.
It found eight faults. Each was shown before it was fixed, and each has a test.

## Faults

| fault | cause | fix |
|---|---|---|
| A snapshot showed a file that was saved after it. | A later ring gets the request inside a member's word, so no check of its ruleset saw it. A ring that was still under ruleset 0 took the snapshot at height 0, where all its next versions are born too. | That ring refuses it, so `snapshot create` fails. |
| `publish --exclude` left a file and a folder of one name. | An excluded file keeps its folder, and the comparison does not see it. | The command refuses that. |
| A program that crashed with a text file open saved half of it. | The writer knows of a crash, but Python's text wrapper closes it when dropped, which commits. The test covered only binary files. | The wrapper's finalizer does nothing. |
| A dropped text file whose save failed said nothing. | The wrapper's finalizer hides every error. | The same. |
| A transaction saved an empty file in place of an open text file. | The wrapper held the text back. | It writes through. |
| With a mistyped `site`, `exists` said no for every file. | The library called that `NotFound`, and Python connects within its first call. | It is `Local`. |
| A recursive `cp` to a mistyped project copied nothing, and succeeded. | For a folder, fsspec passes over every `FileNotFoundError`. | The default is to raise. |
| `mv` out of a snapshot replaced the destination, and then raised `ReadOnly`. | It copies before it deletes. | It is refused first. |

For the first, the ring could instead refuse the members' words until it has raised its rules, so that the snapshot only waits. But a liar's word with such bytes may be in an old block,
which would then replay to another root. Passing over the change is what the old code did with bytes that it could not decode.

## Wrong guesses

- A change of key would change a private citation's salt. It rests on the first key.
- The quota could refuse a publication after its staged versions were removed. Publishing never raises the ledger's total.
- A version could move behind the collector's walk. Staged, latest, old and pinned are walked in that order, and a version moves only forward.
- A command would take a snapshot for the present. `rm`, `restore`, `sync`, `publish` and `cp` refuse to write there, `watch` refuses it, and the mount is read-only.
- Rule Q6 would weaken a long-lived program. Only a command's lookups, a job's gateway and `Freshness::SinceOpen` have a start.
- A hash that was made outside the client's lock could vouch for other bytes. It counts only for the same buffer, a whole chunk and the expected hash.
- Two steps of `mv -r` could name one path. Folders that overlap are refused.

## Left as it is

- No model has rulesets together with snapshots, or Q6. The argument for Q6 holds for any query, since it is about headers.
- A Python writer that is dropped after a caught exception, or at `sys.exit(1)`, is saved, as a local file would be.
- The review ran no faults under load, and did not look at the browser's pages.
