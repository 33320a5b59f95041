# Salvaging a folder

**Decided:** `keel admin salvage` reads a data folder with readers of its own, and replays its log with the server's code. It holds. The code is in `store/src/salvage/` and `server/src/salvage.rs`.

## The problem

A backup was of use only if a listed server could start on it, and `recover` would take it. It failed for a copy made file by file ([OP30](bugs/OP30.md)), and for removed servers ([OP34a](bugs/OP34a.md)). And [older bytes](older-bytes.md) need a way out of the packs.

## Options

| option | verdict |
|---|---|
| Open the store as a server does | No: a start cuts torn tails, rebuilds tables and converts old formats, in what may be the last copy. |
| Do that in a copy | No: a server may hold 100 TB. Only the index is copied, for a secondary's checkpoints and the fallbacks. |
| Go by the index and the tables | No: in a torn backup they disagree with the packs. Reading the labels takes 24 bytes of memory for each chunk and node. |
| Export only checkpoints | No: a server that was killed has its last saves only in its log, some in a block that is final only at a client. |
| Take the newest root among the nodes | It would work for every format, but proves nothing, and anyone could write it. |
| **Append each checkpoint's certificate to the nodes** | Chosen. Any copy that has a root has its proof, and the collector deletes both. It costs one certificate for each checkpoint that changes a root. |

The study behind this work assumed that a torn backup has the certificates of its older maps. It had none, so this needed format 11.

Files keep their names, unlike those that are set aside, since the next step is `keel cp -r`. A path is any user's text, so one that could leave the folder or cannot be created goes by its hash.

## Cost

20,000 small files and one of 200 MB took 1.7 s of processor time and 97 MB of memory, and 4 s on a busy machine. Nobody has tried millions of files, or a disk that returns errors.
