# S3 beside Keel's own programs

**Decided:** the gateway adapts what `keel` has saved to what S3 tools expect, and no stored data changes.
**Status:** holds. **Code:** `s3/src/bucket/{folders,history,labels}.rs`, `s3/src/api/mistyped.rs`, `s3/src/front/{detour,long_copy,observe}.rs`.

Every S3 test had written with S3 and read with S3. But the main job is that one person saves with `keel sync` and another opens it with Python. Tried that way, zarr listed members that did not exist,
pandas found no file, s3fs-fuse gave EIO, and `rclone --s3-version-at` left out 501 of 5,000 files with exit code 0. The fixes had to work on data that was already stored, so they are in the gateway.

## Folder markers

`keel sync` writes an empty `folder/` for every folder, to hold its mode. `aws s3 sync` writes none, and zarr and s3fs misread one that has files beside it.

| option | why not |
|---|---|
| `sync` writes markers only for empty folders | Folders lose their modes, and stored data stays unreadable. |
| Hide every marker of Keel's | An empty folder would vanish from `aws s3 sync`, and still appear as a common prefix. |
| Hide it while the folder has files, and nothing more | `aws s3 rm --recursive` deletes what it was shown. The markers then appear, and `aws s3 rb --force` fails with `BucketNotEmpty`. |
| **Hide it, and delete it with the folder's last object** | Chosen. It is just what S3 does with a folder that has no marker. |

Old data has no flag that says who wrote a marker. But every upload through the gateway has a checksum or its parts' sizes, and `keel` saves neither. A copy of an empty object now gets a checksum for that reason.
`HEAD` still finds a hidden marker, since that is where s3fs-fuse reads a folder's mode.

The cost is one more read, within the site, after each delete of an object in a folder. Looking before the delete would hide that wait, but of 64 deletes at once each would see the others' files.

## Modes

We believed that no one form could suit both s3fs-fuse, which reads decimal, and rclone, which reads octal, and planned a label of Keel's own. Then we tried a leading zero.
s3fs-fuse 1.90 showed `0100640` as `-rw-r-----` and `100640` as `-r-Sr-----`, and rclone 1.75.2 read both as 640. So `keel` writes the zero, and the gateway adds it to old versions that S3 did not write.

## History

| option | why not |
|---|---|
| Turn versioning on for new projects | Tools that tidy up delete every version they see, which would then erase history for good. Old projects would gain nothing. |
| Refuse `ListObjectVersions` where it hides history | It breaks `object_versions.delete()`, and answers nobody's question. |
| Show the history in every unversioned bucket | A tool that makes its own bucket expects S3's answers, and a loop that deletes until the list is empty could not end. |
| **Show it, read only, in projects that S3 did not create** | Chosen. |

The claim of a name that S3 made already had the call's token, so that tells the two kinds apart, in old clusters too. A call with no id now gets a random token. An old bucket that such a call made shows its history.
Deleting a shown version is refused. Saying "deleted" and keeping it would mislead someone who is erasing a secret.

## A mistyped private bucket

`no_check_bucket=true` in the printed remote stops rclone from creating buckets, but not a remote that was set up last year, nor another tool. So the gateway also refuses a new name within two edits of a private project
in which the user has a right. Refusing every new bucket to such a user would have broken restic and any script that makes its own. Making the bucket private would have left data under a key with no backup, unasked.

## Long copies

A copy between projects sent nothing until it ended, and was dropped when boto3 gave up after 60 s. S3 sends its 200 first. We do that only after 10 s, and only once the source's conditions hold and it has over 1 MiB:
an early 200 has no version id and no status for an error. Letting every copy run on after its client had left was simpler, but a copy that someone had stopped could then replace a save made minutes later.
So it outlasts its client only until those 10 s are up. Interim `100 Continue` replies would have kept the status, but hyper's server cannot send them at will.

## Headers that s3s refuses

An accent in `Content-Disposition`, `Expires: 0` and several ranges are signed, so they cannot be taken out before s3s has checked the signature. The route that served copies from names such as `my_lab`
now serves all of these, and its own check of parameters has gone: the second service has the same guard as the first.

## The log

It is off by default, because it names files in private projects, and because a program that never reads the gateway's standard error would stall it. Our first version switched on s3s's own log too,
which calls every `NoSuchKey` an error, so that one is always off.
