# Serving outsiders

**Decided:** a public gateway is a second, small front end with seven operations, and takes no keys. Its listings' tokens are sealed. Its page shows a citation, and does not offer the file.
**Status:** holds. **Code:** `s3/src/front/{public,page}.rs`, `s3/src/api/{public,seal}.rs`.

Nobody without an account could read anything. A presigned URL lasts a week, and names one object. A gateway that serves strangers holds a key that can read far more than it may show.

## Where to confine it

| option | verdict |
|---|---|
| an anonymous user of the usual gateway, with a policy | Not built. That front end has 25 operations, a detour for copies and two ways to decode XML, and each later one would be public until someone thought of it. |
| a right for one folder, which the ring enforces | Not built. It changes what is signed, and a proof shows a key's neighbours to whoever holds that right. |
| a front end of its own (kept) | It makes a new request from two methods, twelve parameters and seven headers. Reading an object and a page of a listing are the usual code. |

It takes no signed requests beside the public ones, so a mistake there cannot become a write.

## What would have leaked

| | why | now |
|---|---|---|
| deleted files' names, sizes and MD5s | A continuation token names its listing's moment, and its check has no secret, since a member may ask for any moment. | The token is encrypted with a secret of the profile, for one bucket and prefix, for an hour. |
| other projects', snapshots' and folders' names | A citation's proofs are whole nodes of the Merkle map. | The page shows the recorded id and the signers. The publisher hands out the file. |
| that a file once existed | `x-amz-delete-marker` on a 404 | Every 404 of an object is made anew. |
| a later project of the same name | A name follows a project that the user has made again. | The project's id is fixed at the start. |
| servers' names and the profile's path | They are in Keel's error messages. | Those go to the log. |

Dropping the moment from public tokens was the simpler cure for the first. But a tool that mirrors the folder could then miss a file that was moved between two pages, and delete its copy.

The first plan called the code of `keel certificate export` for the page. That reads every large file, and an owner's first call writes to the ring, so a stranger could have started both.

## Smaller choices

- A path outside the folder is a 404, and a listing above it shows only the way down. With a 403, tools that probe a folder's own name before they list it would stop.
- Stored pages keep their type, under a `sandbox` policy. Forcing every file to download would also be safe, but nobody could look at a figure.
- One folder for each bucket. Several would need a listing that merges ranges, each with its own moment.
