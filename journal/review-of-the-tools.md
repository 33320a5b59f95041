# A review of sync, the commands, the gateway and the library

This review is model-made, by a model that wrote none of the code. It read the crates `sync` and `keel`, the commands that ask or refuse, and the gateway's changes since 59e05953.
It then ran that commit's tutorial and the examples of its `cli.md` against the new build, and compared each command's options with the old program's. No option was gone.

## Another's link could become the user's own

A download makes an outward link only if the user is its author. `cp` and `sync` within Keel labelled their copies, but `mv` in one ring, `restore` and an S3 copy did not.
So a co-writer only had to wait until the user moved or restored a folder. Reading the ring's code showed a fourth way: an owner who deletes an object's newest version through S3 becomes the author of the one before.

| option | why not |
|---|---|
| Sign one's own links, and trust no other | Every link that 59e05953 or S3 saved would need `--trust-links`. |
| Have the ring add the label in a move | The ring cannot see a private file's mode, or change its encrypted labels. It would also be a new rule. |
| Copy and delete such a link | A folder with one colleague's link would no longer move in one step. |
| Read each small file's version inside `move_files` | One more round of reads for every request, though the callers know the kind already. |
| **Save the link again under its old name, with the label, and then move it** | Chosen. It costs one more version for each such link, which stays if the move then fails. |

One function, `origin_of`, now says who chose a version's bytes, and `label_copy` serves `cp`, `sync`, `restore` and S3. S3 labels the copy even if the request replaces the metadata, since that is how s3fs-fuse renames.
A rollback can carry no label, so its link is nobody's own. The user's own link then needs `--trust-links`, which errs on the safe side.

## A folder's marker went with a delete that deleted nothing

The gateway drops Keel's marker of a folder once S3 has emptied that folder. It did so after any delete. So a delete of a key that was not there removed an empty folder, and a later `sync --delete` carried that to every disk.
In a versioned bucket, erasing the last object's version made a new delete marker that the tool had never seen, and `DeleteBucket` then failed. Only a delete that makes a version counts now.
In a versioned bucket the delete of a missing key makes one too, so there it still drops an empty folder's marker.

## Old lines that failed for no gain

- `--quota 2000000`. Nobody means two million gigabytes, so from 1,000,000 on a bare number is bytes.
- `keel cp keel://p/a a-$(date -Is).txt` was taken for `host:path`. `scp` does that too, but Keel has no hosts to copy to, and dated names are common in jobs. A colon between an hour and its minutes is spared.
- `mv -r` between private projects says to run it again if it is cut short. The second run needed `--yes`, because the copy that the first had left was encrypted differently. It now compares the bytes.

`cp -r res keel://p/` stays refused: no documented line used it, and its old meaning was a trap.

## The library

It saved under `/data/a` or `d/../a` without a word, where the command asks. One such file makes every later download of its folder fail and hold back its deletes. The library now refuses the path.
Its reference said that only an unknown outcome can have changed a file, but so can a failure to write the profile afterwards.

Nothing was found in rule Q6 or in the two caches. An index is named by its project and its hash, and is cached as it is stored, so a gateway's users share no plain text. `is_kept` does not use that cache.

## A test that had become weaker

The model test of `sync` demands that a text stays current unless someone who had a copy replaced it. It counted the kept files as current. That was harmless while they were rare.
But `sync` now keeps whatever Keel lacks, so a download that wrongly replaced a local edit passed: that bug was planted, and the first model test missed it.
The runs with no force and no third writer now leave the kept files out, and that test then caught it in round 10 of seed 1.

## What stays

A download unlinks a file once Keel has proved that it keeps those bytes. The proof says nothing of how long. In a project that keeps old versions for an hour, the bytes are gone within that hour, as its owner chose.
