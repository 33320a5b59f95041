# Moving seats, and recovering a ring

**The problem.** A ring's members must change when a server is lost, and a ring that has lost f members and a
site has no quorum left to agree on that. Both need the administrators' authority, in a form that a ring's
execution and every client can check.

## Where the authority comes from

| option | verdict |
|---|---|
| A record in the catalog, brought in with its proof | The catalog is a ring too, and the same flood may have taken its quorum. |
| Each ring keeps the administrators' keys in its state | Every rotation must reach every ring, and a client cannot read the state of a ring that is down. |
| A mandate that carries its own chain from the founding | Chosen. It is checked knowing only the cluster's id. |

For that, the id commits to the founding administrators apart from the rest of the founding document, so that a
mandate opens a few keys and not a list of a thousand servers.

The weakness is that a chain cannot show that it is the newest. Servers refuse a mandate that leaves out the
administrators they know from the catalog, but a client checks an old recovery by the keys of its time. So
retired administrators' keys must be destroyed, not merely rotated out.

## The joiner asks for its own seat

"Joiners copy the data before the handover is proposed" could be a duty of the operator's tool. Instead the
request that ends the epoch is signed by the joiner, which makes it only once it has caught up. It is an ordinary
request, as is the one for a new voting key, so the leader is timed on it like any other.

## Recovery takes the highest head that is *kept*

The design says "the highest prepared head". But a member can know of a prepared head whose blocks it has not
fetched yet, and those blocks may have drowned with the site. Members therefore track the highest prepared head
whose chain they hold. A signer of a certificate held its chain, so nothing saved is above that. The tool then
waits until f+1 survivors hold the chosen head before anyone signs it, in case the one that showed it lies.

## Wrong guesses

- We first let any head of an older epoch be the parent of a new epoch's first block, reasoning that members vote
  only for descendants of the epoch's start anyway. A test of the rules failed, rightly: execution should not lean
  on agreement for that. A recovered committee now names its parent's hash.
- We meant a server to erase its voting key whenever it left any ring. But one key serves all of a server's rings,
  and it cannot vote in the others until they admit the new one. In a ring of four that has already lost a site,
  that would have cost the quorum for good. A server erases its key when it has left its last ring.
