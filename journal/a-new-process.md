# A new process, and an upload of one part

**Decided:** a client without connections saves through its own site's member. Creating a multipart upload still needs the ring.
**Status:** holds. **Code:** `chunks/src/errands.rs`, `Intent::Forward`, `Action::CompleteFromPart`.

Round trips over real TCP, with every site 200 ms from every other. Each is the median of three to nine runs of a development build on a crowded machine.

| | before | after |
|---|---|---|
| `keel cp` of 100 kB, on a new cluster | 4.9 (4.8 to 5.6) | 3.4 (3.3 to 5.6) |
| the same after two saves of 1 MiB, under more load | 5.4 (4.9 to 5.6) | 3.0 (2.8 to 3.8) |
| `keel cp` of 4 KiB to a far project | 2.3 (2.2 to 3.6) | 2.3 (2.2 to 2.4) |
| S3: create, one part of 4 KiB, complete | 1.6 + 1.6 + 2.6 | 1.6 + 1.6 + 1.6 |

## Padding for chunks

On a new cluster, TCP still paced the members' unused bulk connections. BBR's estimate grows only with what it has carried, so a run of 100 kB files never warms one fully.
Each now gets five frames of padding, 372 KiB in all, after the padding for batches has ended. That is a quarter more padding. Nine saves of 100 kB in a row, 6 s after the start, one run each:

| | the first | the median | the range of the others |
|---|---|---|---|
| without | 5.7 | 3.37 | 3.2 to 3.4 |
| with | 3.0 | 2.85 | 2.8 to 2.9 |

The second build also had other changes to the servers, among them the admission of saves by credit.

## Receipts by errand

TCP and TLS take two round trips, and a client needed connections to a quorum before it could ask for receipts. The members' connections to each other are already open.

| option | |
|---|---|
| members sign for any chunk that is pushed | A lying member could fill the others' disks, against X3. |
| the push carries the signed save | A liar could add receipts and submit it, after the client has reported that nothing was stored. |
| the push carries the delegation | That is bound to the client's link and never expires, so a liar could upload in the user's name for ever. |
| TLS resumption | It saves one of the two round trips at most, and needs tickets in the profile. |
| a signed errand (kept) | It names one chunk, one courier and a time. It costs one signature, and only while more than f members are unconnected. |

Larger files use no errand. Their first window waits for the connections.

## A far leader

The witness held a new process's save while the client connected to the leader, and then counted it as neglected. It forwarded the next save at once, so about half were slow.
The client now says that it has no connection. That claim gives it nothing that `Intent::Order` did not.

## An upload of one part

Completing read the parts fresh, so as not to save a part that another gateway had replaced. For a lone part the ring now checks that, and the read is local.

The target of 3.5 round trips also needs the creation to be answered without the ring. We designed that, and did not build it. The id would carry the upload's headers, and any gateway would begin the upload at its first use.
The ring must then tell an upload that has ended from one that never began.

| how the ring knows | cost |
|---|---|
| a call's token, which it remembers for an hour | If the gateway dies at once, and the first part comes over an hour later, the upload is gone. That weakens P75. The id must also hold a time, so a retry through another gateway can get another id, which weakens P73. |
| a mark for every upload, for ever | Both promises hold. But the state grows without bound, outside quotas, and a mark keeps an erased file's name, since it must follow the file through splits. |

With either, a listing through another gateway can miss an upload that was just created.

### Without a change of format

We asked again whether 3.5 can be had with no change to what is signed or stored. It cannot. A release build takes 1.5 for each of the three calls, which is the least for an update.
The client sends them in turn, and by P71 the part and the completion each need a certificate. That leaves half a round trip for the creation, so only its own site can know of it when it is answered.

| the creation is answered | why not |
|---|---|
| at once, and sent to the ring behind the answer | If the gateway dies first, the upload is gone, against P75. |
| once the site's member has it | That member may lie, or be lost with the gateway. |
| with the signed request inside the id, for any gateway to send | A request expires after about a minute, and a first part may come later. |
| with the headers inside the id, for any gateway to sign | The ring must tell an upload that ended from one that never began, which is the stored mark above. |
| once a quorum holds the request, before it is ordered | That takes one round trip, so the sum is 4.0. |

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **X3.** A client that sends an errand also asks every member itself.
