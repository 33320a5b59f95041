# K45: a server that is always just in time slows a copy or a transfer

**State:** narrowed

## How it showed

[Copying a state](../copying-a-state.md) and [moving large files](../moving-large-files.md) admit it. If the source of a state transfer delays each message of nodes by 1.9 s, a ring of 1,000 files is not copied in 20 s.
One member can likewise slow an upload, and since [KD7](KD7.md) a server can hold a transfer to 4 Mbit/s.

## Cause

Each of these asks one server, and leaves it only when it misses a fixed timeout. Without trying another, a slow server cannot be told from a slow link.

## Fix

A state transfer times its source. If the answers take over 500 ms beyond the round trip, it goes on with any source that is untimed or was twice as quick. It first waits for what it has asked for, so that two sources never share a slow link.
No source is dropped for this, so on a slow link each is tried once and the copy goes on. A secondary whose parent is sluggish also tries its next best candidates.

## Cost

Each change of source walks the nodes that are on disk again. A source can still add 500 ms to each message.

## Tests

`a_copy_leaves_a_source_that_is_always_just_in_time` and `a_copy_goes_on_if_every_source_is_sluggish_or_only_a_sluggish_one_offers` in `reads/tests/reads/copying.rs`. Planted: `copy-stays-with-a-sluggish-source`.

What is left has two expected failures:

| test | in | what it shows |
|---|---|---|
| `a_silent_entry_member_costs_a_new_client_under_three_seconds` | `sim/tests/content.rs` | A client's first upload takes 5.1 s, against 0.6 s. |
| `a_download_leaves_a_server_that_is_always_just_in_time` | `client/tests/core/slow_links.rs` | All 20 chunks come from a server that takes 1.9 s over each. |

## An upload that never found its way round two slow members

With two of seven members 1.5 s late, every upload of 3 MB took 9 to 12 s, against 1.1 s. The client blames a hop of its plan, avoids both ends, and gives up after f such detours. A trace of each chunk showed that it blamed hops between honest members:

| cause | fix |
|---|---|
| A member's request overtook the client's offer to its source, which said that it lacked the chunk. The member then turned to its nearest peer, a slow one. | If any peer has lately been slow, it asks the planned source a second time. |
| An honest source behind two slow members seemed silent, and was shunned for 20 s. So the client's next plans were not followed. | A planned source is used if it has answered since. One that sent wrong bytes stays shunned. |
| The slowest hop was blamed, which was often one behind the real one. | The first slow hop is blamed, and one to a member that is avoided already comes last. |
| With four members avoided, the upload entered at the farthest. | Once chunks are prompt, an end that keeps up relays again. If that is slow, it stops again. |

We made the test try all 21 pairs. These are the pairs whose sixth upload took over three times a healthy one:

| changes | pairs | their sixth upload |
|---|---|---|
| the second and third, our first guess | 6 | 10 to 13 s |
| the first and third | 7 | 3 to 10 s |
| the first three | 4 | 3.0 s |
| all four | 0 | |

At first a member always asked twice. That also mended the silent entry member, but a healthy chain was then followed to its end. On links of 30 Mbit/s its last member gave up waiting, and got the bytes twice, which a test of pushes caught.

The cost is a round trip where a peer is slow and a planned source really lacks a chunk, and one more slow sample of 3 s if the wrong end is let relay again.

The tests are `any_two_slow_relays_of_a_chain_are_gone_round` and `a_member_that_is_quick_to_receive_and_slow_to_send_relays_again_only_once`.
The planted bugs are `planned-source-is-asked-once`, `late-source-overrules-the-plan` and `cleared-relay-is-never-avoided-again`.

## Seven pairs in 105 still failed

Members go round a slow source by themselves, and try it again every few chunks. So one chunk in eight took 1.5 s, and the client, which wanted a quarter of the *bytes* to be slow, never made a detour.
When it did, one wrong blame used up one of its f tries, and it gave up for good. We ran eight seeds, which place the sites differently:

| change, each on top of the last | what it gave |
|---|---|
| Slow chunks count by their time. A chunk is slow beyond twice the plan's time and its queue's, and not only beyond 1.5 s. | The entry that is just in time is gone round on all eight. But honest hops were blamed, and two seeds still had stuck pairs. |
| Three times the plan's time. Once any chunk is prompt, only the members of its quorum relay. | Exactly the two slow members are avoided, whatever was blamed before. One pair was stuck, which had given up first. |
| That holds after giving up too. A chain that needs all its members is put in a better order. | 165 of 168 pairs pass. |

The three that fail are on seed 4, and in each the slow member is the client's own. The client avoids the right two, and then needs two round trips to the next site for each chunk: 2.4 to 2.6 s against a limit of 2.3.
The test's sixth upload has seven chunks and its healthy one four, so "three times" is 1.7 times for each chunk. For the same reason `relays_that_are_slow_but_never_silent_are_gone_round` passes only on its own seed.
A member's second request and its excuse for a late source are both still needed: without either, five or six of the eight seeds fail.

## A second gathering that waited for the disk again

`receipts_that_were_too_slow_are_quicker_the_next_time` passed by luck. A repeated walk trusted the leaves that it had read back, but read each index again, and the test's disk takes up to 150 s for a read.
It also read again whatever the first walk had read in its first 30 s. Now a slow walk keeps its indexes in memory (`chunks/src/walked.rs`), and is slow from the request on, through its repeats. It passes on eight seeds.
