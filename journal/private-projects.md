# Private projects

**Decided:** the client's library encrypts each chunk deterministically, under a key that owners hand to each other in a signed log. One bit of the
project's id says that it is private, and the profile pins the name to that id. A writer holds a 5 s lease on the current key.
**Status:** holds, and a profile now pins every project's name, private or not ([KE17](bugs/KE17.md)). Two timings on loopback miss the 5% that we aimed for. **Code:** `client/src/private/`, `client/src/handle/private/`, `proof/src/state/keyring.rs`.
[docs/use/private-projects.md](../docs/use/private-projects.md) has the design and its threat model.

**The problem.** Keel assumes that some servers are in labs that nobody fully trusts, and yet each of them could read every file. More than f of them can forge any
certificate, so nothing that the ring says can carry a promise of secrecy. Only the chosen design was built, so the comparisons of designs below are arguments and not measurements.

## Where the keys live

| option | why not |
|---|---|
| A file with a reserved name | Any writer could overwrite it, and retention would erase the old versions 30 days later, with the only copy of the keys. Listings, `sync` and `project rm` would each need an exception. |
| The ring's own list of rights, with a wrapped key beside each | The ring would say who the readers are. |
| **A log that only owners append to, in the same request as the change of rights** | Chosen. It costs one operation and one query, and the ring never reads an entry. |

Whether a project is private is in its id, and not in its catalog record, because every call of the library already names the id. No caller can forget to look it up.

## Telling a writer of a new key

Our first idea was that each save names its key's generation, and the ring refuses an old one. That is too late: a small file travels with its request, so one dishonest member
has it before the refusal. A fresh read before each save would be safe, but a fresh read costs 119 ms where a save costs 142 ms.

So a writer keeps a lease. It is renewed from a secondary at the writer's own site, which takes 0.5 ms, and `unshare` waits until every older lease has run out. The price is 5 s for each
`unshare`, a dependence on the writer's clock, and one more request for a command that has just started.

## The format of content

Encryption makes a chunk longer, and a range is asked for by its place in the plain text.

| option | why not |
|---|---|
| Encrypt the whole stream, and then cut it | An insertion changes every later chunk. |
| Chunks of a fixed size | The same, though they would give away nothing by their sizes. |
| A cipher that keeps the length, with its tags in the index | Servers would need a new index format, and a file of one chunk has no index. |
| **Two trees over the same chunks** | Chosen. Servers keep and collect an ordinary tree. Readers walk a second one, which lists plain sizes, with the code that they had. |

Segments of 16 KiB match the groups in which a range is verified already. Headers and padding added 1.8% to a file of 3 MiB.
HPKE comes from rustls and AES-GCM from aws-lc, which every client links already, so no crate was added.

## The attack on the design

A model that had not written the design attacked it before it was built, and found 14 flaws.

| finding | answer |
|---|---|
| A removed owner keeps reading through the recovery key that she made. No server need lie. | Each holder notes who added it. An owner's recovery keys go when she does. |
| Servers say "no such project", rclone creates the bucket, and that replaced the pin. | Creating never changes a pin. Only `accept` and `forget` do. |
| The id does not pin the keyring, so a former owner can sign another branch for each newcomer. | A fingerprint names an entry as well as the id. |
| The guard was in the function that signs, but chunks leave before anything is signed. | Only the encoder can make a chunk of the type that is sent. |
| One key and nonce could meet two kinds of chunk. | The salt depends on the kind too. |
| A `share` that fails has still given the key away. | `unshare` changes the key even for someone who is no holder, and the error says so. |
| Of two owners at once, one entry is skipped while its rights apply. | The ring takes an entry only at the log's end, and the loser makes a new one. |
| A right can be lost without a change of key. | The library refuses a plain change of rights. `project show` and `project members` list holders who have no right. |
| Members can be added until a change of key no longer fits in a request. | At most 400 holders. The log is read in pages, and no quota counts it. |
| Servers can splice chunks, parts and versions, so that a member publishes the wrong one. | **Not fixed, and documented.** It takes more than f liars. Binding a version to its path would stop the ring from moving files, and the lesser splices add nothing while that one stands. |
| A leader may stamp headers 3 s ahead, so a wait of 5 s is too short. A laptop's monotonic clock stops while it sleeps. | The wait runs from the stamp of the change. Leases use the wall clock, and are checked when the plain text is in hand. |
| Trust on first use is silent, and anyone can wrap a key for anyone. | A client saves only in a project that its user founded or accepted. |
| Small files show when they are equal, and their exact length. | They are padded to 64 bytes. **Equality stays visible:** with a random salt, `sync` and `certificate check` could not compare a local file without fetching the version, which may have expired. |
| A recovery of the ring can cut off the keyring's last entry. | The profile keeps the keyring apart from the memory that users are then told to remove, so those who saw the key can still read. It keeps the last eight entries whole, and an owner's next `share` or `unshare` appends those that are missing. |

## The attack on the code

A second model read the finished code against the promises, and used it from the documents alone.

| finding | answer |
|---|---|
| `accept` took any branch of the log that had its fingerprint. Servers that hide a change of key from an owner's new machine, or from a recovery key, get an honest fingerprint for a branch with the old key. `recover` accepts such a fingerprint by itself. | `accept` refuses a keyring whose current key the profile knows to have been replaced. |
| After `project rm` and `forget`, `create --private` is repeatable, so servers could answer it with the removed project. Its old members would read the new files. | The profile remembers which project it forgot, and saves there only after a new `accept`. |
| A recovery key's file was written before the key was added. A failure or a kill in between left a file that recovers nothing. | The file gets its name only afterwards. |
| The site and `project members` showed a recovery key as an unknown owner, whom a careful owner would remove. The site did not warn when none was left. | The library's list of members has each one's role in the keyring, and both show it. |
| `admin set-owner` said that the new owner would be able to read. | It says what it cannot give. |

For lost entries we also considered letting a profile drop its keyring and accept an older one. That is less code, but another ring of a split project may hold versions under the lost key, which would then be gone for good.

Two runs of 100 s, before and after these changes, put it under faults, on a split project. Three writers saved, two owners shared and unshared, and a third client created projects, while clients and up to two servers at a time were killed or paused.
All 351 and 465 confirmed saves read back right, for two owners and through the recovery key. Each of the 25 creations that were killed was finished by running it again.

## What it costs

`cargo run --release --example privacy_cost` does the same work in a private and a public project of one ring, taking turns. These are three runs on an idle machine of 32 cores.
Each figure is the private median over the public one. A small file has 4 KiB. The commands were timed in the same way, each as a new process.

| | eight sites, with the lab's delays | public | loopback, `keel demo` | public |
|---|---|---|---|---|
| small save | 1.001, 0.999, 1.000 | 142 ms | 1.029, 1.011, 1.007 | 5.5 ms |
| fresh read | 1.003, 1.001, 1.001 | 119 ms | 0.991, 1.003, 1.007 | 14.5 ms |
| read from the nearest server | 0.992, 0.780, 1.104 (only 30 reads each) | 0.55 ms | **1.091, 1.036, 1.080** | 0.47 ms |
| `keel cp` of a small file | 1.018, 1.014, 1.011 | 156 ms | **1.064, 1.128, 1.150** | 19 ms |
| `keel cat` of a small file | 1.000, 0.997, 0.992 | 132 ms | 0.995, 0.984, 1.062 | 15 ms |
| large save | 1.172, 1.026, 1.056 | 60 MB in 1.0 s | 1.018, 1.047, 1.021 | 200 MB in 0.66 s |
| large read | 0.971, 1.021, 1.092 | 60 MB in 0.11 s | 1.031, 1.203, 1.060 | 200 MB in 0.29 s |

A large file therefore moves at 83% of the public rate or more. A read from the nearest server pays 18 to 43 µs.

In those runs a new `keel cp` paid 1 to 3 ms for its lease, since it dialled the leader only afterwards. It now dials while it waits. On loopback, in four runs of 400 commands a side,
that took the ratio from 1.142–1.155 to 1.065–1.083, or from about 2.5 ms to 1.2 ms on top of 17 ms. That still misses 5%.

**A wrong guess.** We blamed those microseconds on the larger proof, since an envelope makes the map's leaves fuller. With a label of the same size on the public files,
the proofs were equal and the gap stayed. Opening an envelope and 4 KiB takes 1.5 µs in a loop, but took 14 µs inside a real read on a busy machine, where the thread has just woken.
We did not find the rest.

## What is left

- The padding and the secret table that hide chunk boundaries have no proof, and nobody outside has reviewed any of this.
- A file of 65,345 to 65,536 bytes no longer rides in its batch once encrypted, so its save takes a large file's extra round trip.
- Keys are not erased from memory after use. The profile's own key is on the disk beside them.

## Mending a keyring after a loss

A client refuses to save if the keyring lacks an entry that it has seen. That can follow a recovery of the ring that lost its last updates. Then an owner repeats the lost `share` and `unshare` commands, by key.
The first of them appends the lost entries again, and takes the rights of those whom they removed. It adds no entry if one of those says the same. If no other ring has those entries, an owner who saw them must go first: a new entry forks the log, and those who saw the lost ones must then run `keel project forget`, and accept the project again.

Each later ring of a split project keeps a copy of the entries, and a file is saved only once its ring has the entry with its key. A reader looks in the copies for a key that the first ring lacks.
Once the first ring has been recovered, `share` and `unshare` read every copy before they append, and so need every ring.
An owner's `keel accept-loss` puts back the entries that she has seen, and lowers again the rights that she had lowered. If the log has forked, it removes the same members on the other branch. If she has lost her owner's right too, it fails, and names them. Nobody encrypts after such a recovery until an owner has confirmed the members, under a new key (rule W24).

## How the code keeps plain text in

Every call of the library
names the id, so the library knows without asking anyone. Only the encoder can make a chunk of the type that is sent, and the function that
signs requests refuses unencrypted metadata for such an id.
