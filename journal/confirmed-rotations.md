# A change of administrators needs a confirmation

**Decided:** `keel admin rotate` first has the catalog publish a nomination, which has no power. `keel admin sign` signs the order that appoints the nominees only with the
catalog's certificate of that nomination. Everyone obeys an appointment that is signed. This holds, as rule O4 of [the protocol](../docs/protocol.md#orders). The code is in
`admin/src/rotation.rs`, and the model in `spec/rotation.py`. It ends [I3](bugs/I3.md) and [I3c](bugs/I3c.md).

## The problem

An order that appoints administrators proves itself, since a recovery must work when the catalog is gone. So one that was signed and then abandoned gave its keys the same power
as one that was carried out. The earlier rule O4 had each party guess whether the catalog had published it: from its directory, from the catalog's epoch chain, or from the date of a
proof of the layout that servers renewed every ten minutes. That took checks in 14 source files, and failed both ways. A server that had been away obeyed abandoned keys (I3), and one whose
proof was dated ahead refused true ones (I3c). It also bred I3a and I3b.

## Options

| option | verdict |
|---|---|
| Put the catalog's certificate of the publication into every proven order. | Rejected. It needs the catalog's epoch chain, whose recoveries hold proven orders in turn, so proofs nest. And the new administrators may not have the certificate when the catalog dies. |
| A new kind of order that confirms a signed change, carried beside it in each proven order. | Rejected. Changes of the first release must still verify, so a verifier accepts the old form anyway, and only `sign` can stop anyone from making it. The new form would change proven orders, certificates and the independent verifier, and protect nobody. |
| The same two steps, with the *old* form as the second. | Chosen. The only new bytes are one kind of record. |

## What the model found

The rule as first written said that an abandoned change has no power and that a confirmed one was public. That is true, and is not enough. A confirmation can be abandoned too: whoever signs
last keeps the file. With the old checks gone it no longer expires, so it is worse than before unless somebody knows to end it. Two natural designs hide it. If a nomination can be withdrawn,
or if the next nomination takes its place, `keel status` says that all is well while its keys can recover any ring. The model finds the second in five steps.

So each nomination has a record of its own, names the appointment under which it was made, and is reported until that appointment has ended. Any finished `rotate` ends it, even one to the same
keys, since everyone who knows the new appointment refuses its rivals. The model has 13,120 states, two changes in a row, and recoveries that lose nominations. Each of six weakenings breaks it.

## Costs and limits

- One more file to sign. The nominees sign only the second, so a mistyped key leaves a nomination open until the command is run with the right one.
- A change that the first release signed and abandoned now counts as confirmed, and has no nomination to show it. Whoever has abandoned one must rotate once more. Two test vectors went from invalid to valid for the same reason.
- A recovery of the catalog that loses saves can lose a nomination, and with it the report.
- A catalog that is recovered under administrators whose records it lacks used to refuse all their orders for good. It now writes those records from the confirmation, however old.

## Deleted

The checks in the client, the directory, the survey, the mirrors, the members and both verifiers of certificates; the renewal of the layout's proof; the members' vouching for later administrators.
Blocks of the first rules still replay the two checks that execution made.
