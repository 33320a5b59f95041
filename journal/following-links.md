# Following links

**Decided:** a link is read as the file that it leads to. Any other read of a link, or through one, fails. One type in the library does that for Python, S3, the command and the site. S3 follows a link only where nothing can be deleted.
**Status:** holds. **Code:** `keel/src/links.rs`.

## The problem

git-annex, DataLad and Hugging Face's cache keep data behind relative links, and `sync` saves those. Each interface had its own idea of them ([PU5](bugs/PU5.md)). Python gave the type `link`, which pyarrow skips, so a data set had 5 of its 10 rows.
The gateway and the site served the target's path as the file's bytes. And a path behind a link to a folder was "not found", which zarr takes for a chunk of zeros.

The options below were weighed by reasoning. Nothing was timed.

## What is followed

| case | what happens | why not otherwise |
|---|---|---|
| a relative link to a file of the project, through up to 40 links | followed | |
| a link that is absolute, leaves the project or the public folder, dangles or loops | listed as a file, and its read fails | Tools pass over any other type, and take 404 for a file that was never written. |
| a link to a folder | the same, and so does a read or a listing through it | See below. |
| `..` after a name | fails | That name may be a link's. `sync` has the same rule. |
| a link by its version's number | fails | Nothing says which state of the target is meant. `rclone --s3-version-at` would get today's bytes. |
| what an S3 tool saved with a link's mode | S3 returns it as it was saved | `rclone -l -M` and s3fs-fuse store links so, and a backup must come back as it went. |

The first plan followed links to folders too. But writes act on the name that they are given. So zarr, rewriting an array at `latest/`, would delete nothing, save some chunks under the link's name, and read the others from the old target.
`aws s3 rm --recursive` would delete names that do not exist, and never the link. A recursive listing would also need a bound on loops, and markers that lead through links. An error that names the real folder has none of that.

One hole is left ([PU5a](bugs/PU5a.md)). A tool that lists a folder through S3 and matches a pattern itself, as s3fs does for `set/*/*.csv`, sees a link to a folder as a file that does not match. Failing that listing would stop `aws s3 sync` and `rm` in any project with a Python environment.
Python's own `glob` knows the pattern, and raises.

## One state

A target is read at the moment of the listing that showed its link (rule Q5). Most targets are older than that moment, so one plain lookup does. A newer one is read by a listing of one name at that moment, which needs no new query.
A target in another ring fixes that ring's moment with one read, as fresh as the caller's. A read of one link looks the link up again first, since the first lookup may have come from a job's last listing and has no header.

A link's time is the newest on its way. With the target's alone, a link that is pointed at an older file of the same size would look unchanged to `aws s3 sync`.

## A link is no copy

At first S3 showed a link with its file's ETag and `mtime`. `rclone move` then found its destination up to date, and deleted the only copy ([NC11](bugs/NC11.md)).

| option | verdict |
|---|---|
| an ETag of its own, and nothing else | rclone looks at no hash if the sizes and times agree. |
| the link's own `mtime` | A link that is made right after its file has the same one, to the nanosecond. |
| the file's `mtime`, shifted | A link that is pointed at another file of that size and time looks unchanged. |
| no `mtime` or MD5, an ETag of its own, and a date at least a second after its file's | Chosen. The second is for a file that has no `mtime` either. A download gets the link's date, and `rclone sync` within Keel copies a link's file again each time. |
| refusing to delete a file that has a link | Nothing says which links a file has, and `rm --recursive` would fail. |

The size must be the file's, so a tool that is told to go by sizes was still fooled ([NC11a](bugs/NC11a.md)).

## Only where nothing can be deleted

So S3 follows links only in a snapshot, at a past time and at a public gateway. Elsewhere a link is listed, and its read fails with an error that names its file.

| option | verdict |
|---|---|
| the ring knows each file's links, and refuses such a delete | It needs a new index, and `rm --recursive` would have to meet the links first. |
| follow for a user who may only read, too | Not built. One bucket would have two listings, by who asks. |
| list the link just as it is | `--update` goes by its later date alone, and `--size-only` is fooled when its text is as long as its file. |
| date every link 1970 | `rclone delete --min-age` would delete new links. Only one that leads to no file is dated so, since it may reach one through a link to a folder. |
| its own size, or one more if that is its file's; no `mtime`; a second older than its file's date and `mtime` | Chosen. A listing still looks up each link's file. |

A followed link keeps its own ETag and date, since a tool can move from one gateway to another. With `--size-only` such a move, onto a public gateway's link, can still delete the file.
So can one onto a link that reaches its file through a link to a folder, if its text is just as long as the file. Both are from reasoning, and were not tried.

## What it costs

Counted from the code: a file that exists costs nothing more. A listed link costs two reads at the reader's own site, 128 links at a time. A missing path costs one such read for each folder above it, side by side. So does a listing, since a file may have been saved behind a link.
Only a folder in another ring adds a fresh read, and not to a listing that has names: that should not need another ring's quorum. A stranger could ask a public gateway for a path of 500 folders, so after each eight the deepest must exist.
