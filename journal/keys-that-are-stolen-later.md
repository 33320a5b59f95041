# Keys that are stolen later

**Decided:** the catalog's members have a new key in each epoch, each epoch names the administrators that it knows, and a server's wait for a new key doubles up to six days.
**Status:** holds. **Code:** `consensus/src/signer/catalog_key.rs`, `execution/src/appoint.rs`, `execution/src/rekey.rs`.

**The problem.** Anyone can walk a ring's chain of epochs from the founding, so whoever gets the keys of any past link can forge
another chain from there. Three such gaps stood in guarantees.md as limits: the catalog's voting keys, retired administrators'
keys, and a chain that a liar could make too long to send. The options below were reasoned about, and only the chosen ones built.

## The catalog's keys

A thief never needs more than f members at a time. If keys outlive epochs, it takes f, waits until those are replaced, takes f more,
and so on, until it has 2f+1 of the first epoch. So members that *stay* must change keys too.

| option | verdict |
|---|---|
| After a handover, each member gives up its one key and asks for a new one | It cannot vote in any ring meanwhile, and in a ring that is a member short, never again. |
| A forward-secure signature scheme | A second kind of signature in every verifier. |
| Each member registers its next key, and a handover names it | Fails for a member that is down, or for two handovers in a row. |
| A hash chain of keys, with eight public keys registered ahead | Chosen. The log holds one seed, and a handover needs nobody's help. |

The key of the first epoch matters most, since every client trusts it. So a server is founded with two unrelated keys.

A second key means a second signature. Through a signer that takes 80 ms, the catalog's heartbeat would hold up every other ring.
A key that is made and erased with each epoch lives in memory anyway, so it signs on the ring's own thread. The lab's slow signer
therefore does not slow the catalog, which is on no request's path.

**A wrong belief.** We thought that a retired server already erased its key. It only logged a new one: see "An erased key stayed on
disk" in [bugs-found.md](bugs-found.md).

## Retired administrators

| option | verdict |
|---|---|
| Each verifier refuses old keys once it has heard of new ones | Old recoveries must stay valid, and execution may not read what one server has heard. |
| The change of administrators lists the recoveries that stand | One that is left out cuts its ring off for good. |
| Each epoch names the change that it knows of, and a change ends an epoch | Chosen. Old administrators are then as weak as old voting keys, and the catalog covers both. |

Two traps showed while we designed it. An epoch must name the *order*, and orders must be numbered: after A, B and A again, B could
otherwise show its own appointment a second time. And we first meant members to adopt any properly signed change by themselves. But a
liar could then bind a ring to a change that was signed and given up, and the real administrators would have lost that ring. So a ring
wants both the signatures and the catalog's word.

## A chain too long to send

The wait between one server's new keys stopped doubling at 512 s, so a liar could fill a message in weeks. Sending epoch chains in pages
would touch every message that carries one, and leave checkpoints and newcomers to pay for the liar. Now the wait doubles up to six days.
The first nine waits are as before, but an honest server earns a doubling back in a week and not in twenty minutes.

## Evidence across views

A fork across views needs f+1 members who committed a header and then signed a view change with a lower lock. Those two statements are now
evidence, as two votes are. A member checks each new view against its last certificate. If it never saw the view begin, it shows that
certificate's votes to those who did. Nobody stores old certificates or view changes for this, so a fork that is hidden long enough names nobody.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **E1.** This cannot protect a member that is behind the end of an epoch from 2f+1 of that epoch's keys. Take a run in which the epoch goes on, and those members do certify some block, and one in which the epoch has ended and a thief signs the same votes. Until a message about the handover arrives, the member has the same inputs in both, and in the first it must make the block final. Waiting for more replies does not help if the thief has those servers' identity keys too, since he then speaks for a quorum and the rest may be down. Only erasing the keys does (E4).
