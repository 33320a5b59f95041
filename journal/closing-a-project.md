# Closing a project in place of erasing it

**Decided:** `DeleteBucket` *closes* a project that has old versions. It loses its name and answers nobody, its versions expire as they would have, and an owner can restore it or erase it. This holds.
The rule is W18 of [the protocol](../docs/protocol.md#changes-to-several-rings), the model is `spec/closing.py`, and the code is `execution/src/removal.rs` and `client/src/handle/closed.rs`.

## The problem

`rclone rmdirs`, s3fs's recursive `rm` and `zarr.open_group(mode="w")` all send `DeleteBucket` without being asked. S3 shows no history in a bucket that was never versioned, so the bucket looks empty, and the call erased versions that were seconds old.
Answering `BucketNotEmpty` would keep them, but every test suite and tool that empties and deletes a bucket would then fail for 30 days.

## How a closed project hides

A client caches a name's project, and learns of a removal because the ring denies it. If a closed ring went on answering, a gateway with a stale name would list a deleted bucket as empty, or say that a file just saved in the name's next project does not exist. So closed must look like erased.

| option | why not, or what it costs |
|---|---|
| Keep it readable, and have the name's confirmation check a flag | Confirmations hold for up to 4 s, and plain reads have none. |
| Move the section of rights aside | The first plan: one edit, and no check anywhere. But a leaf's hash covers its section's name, so a move costs one edit for each grant, and an owner chooses how many. |
| A flag in the ledger | A denial's proof would show a stranger the project's size. |
| **A marker in the section of rights, under the empty key** | One more lookup when a right is found, and none for strangers. |

With the count of owners set to 0, every operation, the propagation job and S3's recall of tokens treat it as erased, with no change.

The marker had one trap. Old blocks of the catalog hold proofs of `Query::Right`, and a proof must have exactly the nodes that the lookup visits. With 300 grants the marker's leaf is another one, so those blocks would have replayed to a refusal and another root. They are checked with the old lookup.

## Who decides

The first idea was that each ring erases or closes by how it was frozen. Two owners could then leave half a project of each kind. So the catalog decides, and a ring's note of an owner's leave is only the guard against a forged catalog.

Restoring is one request to the catalog, which publishes the name and begins a new attempt. To a ring that looks like a cancellation, so the catalog's log carries it to every ring, even if the command is killed. Commits used to be final, so rings ignored their attempt. Now an old one would close a restored project, and the attempt counts.

Erasing a closed project also goes through the catalog. A ring that erased as soon as it had leave could race a restoration, and the name would mean an erased project that nobody can remove.

The model has 1,115 states for two rings, and four weakenings that each break a promise. With proofs of earlier attempts kept it had 939,923 and took 40 s, with the same verdicts.

## What stays

The ordinary sweep expires the versions. The rights, the keyring and each file's last delete stay until an owner erases them, as they do in a live project. Letting a ring drop them with its last version was rejected: the first ring has the keyring that opens the others' files, the rings would have to agree on the moment, and that too would race a restoration. A project with no old version is erased at once, so throwaway buckets leave nothing.

## Another name

zarr deletes the bucket and creates it again, so a taken name is the usual case. An id is a hash of the first name, and the keys depend on the id, so the record carries the first name.

The wrong guess was that this was all. A profile that slept through the removal still maps the old name to the id. The restored ring confirms it, and a save meant for the name's new project goes to the old one, perhaps in the clear. Bringing back only the owner's right would not protect her own gateways. Copying the history into a new project would change every number, author and date. So a ring now shows when it last closed the project, and confirms only the record that says the same. A plain read asks too, at most once in 2 s for each project, which costs a one-shot command one more round trip to its nearest server.

A lying catalog could likewise give a second name to a private project that its victim has accepted, and so show her saves to that project's members. So a new name must be accepted, as a new project is.

## Not done

`project rename` is now close: a closing that allows live files, and a restoration. It would stop the project for 10 s, and a command that is killed in between would leave it closed. It is refused, with the way round. The administrators cannot give a closed project an owner.
