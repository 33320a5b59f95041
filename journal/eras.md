# Every recovery begins an era, and a version's number has it

**Decided:** a version's number is its era times 10⁹ plus its count. This holds. The rules are T1 and T2 of [the protocol](../docs/protocol.md#histories), and the code is in
`proof/src/ids.rs`, `execution/src/files.rs` and `in_new_era` of `admin/src/recover/mod.rs`.

## The problem

A recovery that dropped a save gave its number to the next save ([K60](bugs/K60.md)). A condition or an erasure could then hit a version that nobody meant ([K60a](bugs/K60a.md)). Rule F7 narrowed that: such a request was signed for one epoch and lineage,
signed again after each handover, and swapped in the members' pools. It bred [K60f](bugs/K60f.md), [K60g](bugs/K60g.md) and [K60q](bugs/K60q.md), and could do nothing for a number that someone typed in another profile.

## Options

| option | result |
|---|---|
| Jump past a bound after a lossy recovery | Tried earlier. It made gaps, so versions that never were showed as "gone", and 17 tests failed. |
| Bind conditions to a hash | On paper. It does nothing for a typed number, or for S3's version ids. |
| An era that counts recoveries | The model finds two contents under one number in two steps: two orders from one epoch share it. |
| An era only at recoveries that may lose saves | On paper. One liar among f+1 survivors also loses saves, and the rare path would be untested. |
| Key the history by the whole number | On paper. Lookups are direct, but "gone" needs both neighbours, and a listing's search takes up to 53 steps. |
| **An era from the date, at every recovery, and history keyed by the count** | Chosen. No stored version changes. |

The date is that of the fence, and not the clock's. A run that is repeated while its orders are out for signing then plans the same committee.

Only a recovery may change the era, and the verifier checks that. Otherwise 2f+1 stolen keys could certify a handover that outranks every recovery.

## What it gains, and costs

K60, K60a and K60q are plain tests. F7 and the spans of views are gone, and with them a round trip for a conditional save after a handover. That was not timed. Numbers have up to 16 digits after a recovery.
A request that names a version still has 24 bytes that nothing reads: a block is decoded without its committee, so the old form cannot be told from a new one.

A number of another era, at a count that has since expired, is called "gone" though it never was. Telling the two apart would need the era of every expired count.

## Wrong guesses

- The trial had made `saved()` in the tests return only the count. That would have hidden the eras from every test of conditions, so each of about 45 comparisons was changed instead.
- One test of splits read every number from 1 to the latest. After a recovery that is a billion reads, and it ran the machine out of memory. Users' scripts can do the same, so the command's page warns of it.
- The catalog was first left without eras, since the administrators' generation was a version number. It is now the count.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **T2.** Numbers stay below 2⁵³ for 17 years from the founding.
