# Who may send a message, and who pays for it

**Decided.** One table says who may send each kind of message (`crates/machine/src/admission/table.rs`). Every message is charged
to an account (`accounts.rs`). Servers and known users share each thread by measured time, with no fixed limit. All strangers
share a fixed allowance. Memory for frames, the network's threads and places for connections are shared by the same accounts
(`crates/net/src/accept/`).
**Status:** holds.

## The problem

Three attacks had worked on real processes.

- A secondary sent members forged `SyncInfo` messages, and added 600 ms to every save. The check of the sender's role came
  three lines below the arm that handled that message. Such checks were spread over three crates.
- 48 anonymous connections to each member stopped all large uploads. A frame's header reserved up to 8 MiB of a pool
  that all clients shared.
- Connections took turns by the message. So a costly message, or a second connection, bought a larger share.

## What the table can know

The role is in the directory, and the questions that we have asked pass by as actions. So both are checked at the door.
Membership is harder: the consensus part may enter an epoch before anything is certified in it. The door therefore refuses only a
primary that it *knows* to be outside that epoch, and blames nobody for it. The ring still checks its members before it counts
a vote, since safety must not rest on a view that lags.

"Was it asked for" is kept by server and topic for 60 s, and not by question. Exact matching would repeat each part's own
bookkeeping, and would lose an answer whenever the network repeated another.

## Limits or shares

| option | why not, or why |
|---|---|
| A rate limit for every peer | Any limit that stops an attacker also caps a gateway, a large download and a busy leader. |
| A price for each kind of message | The prices would be wrong: a listing's cost depends on the state, and a certificate's on what is remembered. |
| Fair queueing by measured time | Chosen for servers and users. It needs no tuning, and a lone heavy user gets the whole thread. |

Fair queueing fails in two places, and there we use `RateLimit`. Strangers cannot be told apart, so they share one
allowance. And some work comes after the handler has returned: a place in the signer's batch, or a request that every member
executes. Those rows of the table carry a price.

A server knows a user by a delegation, which only reads and uploads carry. Trusting the author of a `Submit` would let whoever has seen
a request replay it at that user's cost, and an `Await` names nobody. A delegation in both would add 96 bytes to each. Instead, the
client reads its user's own right once on each connection, with a message that already existed.

## Memory for frames

Reserving as bytes arrive is not enough by itself: at 20 MB/s an attacker really fills 128 MiB in under 7 s. Half-read frames
could also all wait for each other. Evicting the oldest frame would hit honest uploads on slow links first. So each account has a
budget of its own, and one frame of each budget may overdraw it.

## What the floods showed

`keel-lab` has a flood for each role ([how to run them](../docs/inside/lab.md#floods)). These runs had four sites, f = 1, one secondary a
site, half of `quiet.toml`'s load, and the data in memory. Each kind ran for 4 s, once, with the dev profile, on a machine whose load
average was from 45 to over 1,000. So they show what hurts, and measure nothing. The figures are the median and the p99 wait of
small saves in ms. The mildest kinds gave about 80 and 160.

| flood | first version | cause | after |
|---|---|---|---|
| a user reads 1 MiB files on 100 connections | 1,314 and 2,321 | The runtime gave each connection's writer a turn for each one that a vote got. Now an account's connections share one. | 97 and 179 |
| a stranger submits forged certificates | 399 and 1,282 | The allowance paid for taking a request in, and every member then executed it. Now the table prices that. | 148 and 303 |
| a user grants 1,900 rights in each request | 804 and 2,721 | The leader's queue was fair, but one such request is most of a window, and every ring always had one in flight. Now a user has a ration of such requests at each server. | 158 and 400 |

That last flood also took secondaries that were set to 100 MB up to 250 MiB. They now count the weight of updates towards a
checkpoint, and not their number. With that and the ration they reached 99 to 104 MiB, which is still over the setting. Under the
other roles' floods they stayed below 84 MiB.

Our wrong guesses:

- We expected the danger in what an attacker sends. The worst flood sent under 1 MB/s, and the cost was in the replies.
- We first throttled a server at its first offence. But a ring that is taken over can make honest servers take each other for
  liars, and would then have slowed them in every other ring. Now 100 offences a second are tolerated.
  The first rule also made the lab's test of a forked ring fail now and then, after 200 s: the members throttled the two colluders once they had convicted them, and the rings
  stalled before the fork had made two versions. With that rule put back, one of the first four runs failed so. Without it, none of over 40 did.
- A throttled server's every offence used to renew its throttle. So one burst, and then an offence every few seconds, would have throttled an honest server for ever. Only offences
  beyond the tolerated rate renew it now.
- The allowance for new connections first covered any message. Once requests had a price, a stranger who reconnected could have kept it in
  debt, and held up every user's introduction. Now it covers only cheap messages.

## What a review found

The runs below used eight sites, `quiet.toml`'s load and release builds, on one machine of 32 cores that others were using. Each
ran once. Figures are the median and the p99 excess of small saves, in ms.

### One owner, a thousand keys

An owner can give rights to any number of keys, and each key was an account. With 1,000 of them (`flood-by-guests.toml`) one user
had a thousand turns for each of another's. The p99 was 4,206 ms, and 20 leaders were replaced in 36 s. Five keys were enough to fill
the budget for arriving frames.

| option | why not, or why |
|---|---|
| Charge everything to the project's founder | One user who floods would delay the whole team. |
| Charge by project | An enrolled user can found any number of projects. |
| Share among founders, and then among each one's users | Chosen. Only administrators can make a founder. A ring notes each project's founder. |

The code is `Account::group` and `GroupFairQueue`. With them at the door alone, 1 leader was replaced, but the worst 5 s still had a p99 of 4,015 ms,
since a leader's queue was shared by key as well. Connections are grouped only when three quarters of the places are taken, because
an honest project may have thousands of readers.

### A flood of valid saves in every ring

A leader's window allows for the delay that its members measure. When one user keeps all of a server's rings busy, that delay is the
windows' own doing, so they and the delay grew together. A poll also executed up to 256 entries for each seat before any vote was read.

| change | median | p99 | leaders replaced |
|---|---|---|---|
| none | 338 | 2,455 | 13 |
| allow for no delay, and execute 32 entries a poll | 122 | 2,410 | 0 |
| a second window for heavy users, and 32 entries a poll | 91 | 247 | 0 |

With no allowance, the window of a leader that lagged behind its other rings appeared to close on everyone. So heavy users, whose
sponsor has 2 MiB of weight in the pool, need room in a second window (`consensus/src/replica/propose.rs`). That one allows for no delay
while the server itself lags. We first called a user heavy by the length of its queue, but an open window keeps that short. The same flood
under 1,000 keys gave 105 and 286 ms. One ring at 10,000 honest saves a second had a p99 excess of 28 ms without the change, and 31 ms with it.

### Memory

- Recent blocks and unstored updates were bounded ring by ring, and one user can keep every ring busy. Now they are bounded for the
  server. Secondaries set to 100 MB then peaked at 72 MB under `saves`, 75 under `shares` and 60 under `large_saves`.
- A label of metadata may take 10 bytes on the wire and 100 in memory. Under `labels` those secondaries reached 172 MB, and primaries 891.
  A label now counts in a request's weight, and checkpoints go by weight. A later run, on a busier machine, gave 66 and 468 MB.

### Harm to honest peers

These came from reading the code, and each has a test.

- A server forgot a connection's user once 32,000 other keys had been recognised, which a user's flood of handshakes can arrange.
- Introductions were paid from the newcomers' allowance, so 12,000 users would have waited about 6 s after a restart.
- A founder introduces itself before it has a right, and stayed a stranger for 60 s.
- Connections that read nothing could spend all the memory for replies, and stop every download.
- Two frames could each hold the overdraft that the other waited for.

## On an idle machine

One machine of 32 cores, `quiet.toml` and `--wan builtin`, three runs of each row. The bar is a p99 excess of 400 ms. No promise broke, and
no server passed its memory setting. The first five rows are 8ce9057, with each kind of message sent for about 2 s. The last two are dd94753, with one kind for 20 s.

| who floods | small saves' p99 excess, in ms | the same for the worst home | leaders replaced |
|---|---|---|---|
| a stranger | 52, 76, 40 | 57, 93, 45 | none |
| a user | 145, 160, 145 | 165, 211, 178 | none |
| a secondary | 12, 13, 12 | 12, 15, 13 | none |
| a member, whose server is killed as the flood starts | 116, 127, 119 | **521, 525, 565** | 2 each time |
| a leader, with costly blocks | 45, 57, 57 | **545, 687, 699** | 7 each time |
| a user, with uploads alone | 18, 18, 17 | 54, 23, 23 | none |
| a user, with small saves alone | 210, 219, **665** | 246, 242, **889** | 0, 0 and **5** |

The member and the leader cost most in their first 5 s. The flood of saves kept 28 of the 32 cores busy, and in its third run replaced honest leaders.
That is the fault of [a leader on a full link](a-leader-on-a-full-link.md) again, with cores in place of links.

**The healthy peak may have paid for this round's changes.** At 0.6 of `peak.toml` for 10 s, the p99 excess was 58, 77 and 33 ms at a9f935e, and 130, 58 and
90 ms at 8ce9057. The primaries used about 7% more CPU.

## What this does not solve

- Members pass each uploaded chunk on, so 20 MB/s of `uploads` to each of eight primaries made them send 972 MB/s together. On a crowded
  machine that gave 177 and 1,308 ms. Relays are not shared among sponsors, and do not slow down for votes.
- A user who floods makes all its sponsor's users heavy. They share the second window fairly, but it may be small.
- A leader that resigns just as it is found late is banned for 3 s at first, and not 55. `costly-leader.toml`'s came back after 3 s and 6 s.
- Every listed server may fetch every project. A secondary follows a ring on demand, so any secondary may need any ring. Refusing
  primaries outside a ring would hide nothing while that is so. The documents now say this. The table only stops a primary from
  following a ring as a secondary does.
- A frame is decoded before its size is checked against the table, and may take about eight times its size in memory. One server's
  frames of 8 MiB can so take a small secondary past its setting.
- Reads that wait for a round or a header share 16,384 places in each ring, whoever sent them.
- Budgets for frames are for each server, so many dishonest servers together can pass a small secondary's memory setting.

## How each resource is shared

These are the limits as the manual last gave them.

| what is shared | how | where |
|---|---|---|
| a machine's thread | Accounts take turns by the time that their messages took. Servers go before clients. Saves' stamps show how late they come, for [the rate](../docs/inside/leaders.md#the-rate). | `machine/src/inbound/queue.rs`, `machine/src/inbound/stamps.rs` |
| an account's turns there | Once its queue is 40 ms long, its newest read goes first. A read or a save is dropped after the time that it names. | `machine/src/backlog.rs` |
| reading and writing sockets | Accounts take turns by the time that their connections took. That may include a wait for a core, so it is capped, and fades as others are served. All clients together get from 1.25 to 5 ms of a pass, by the tick. As a primary's own work in a pass grows past 3 ms, so do all budgets, up to ten times. On a primary, clients' time does not lengthen the tick. Handshakes have a thread of their own, and connections are accepted no faster than it works. | `machine/src/inbound/turns.rs` |
| an account's allowance | Its connections wait in one line, each with one message, and are not read meanwhile. | `machine/src/inbound/waiting.rs` |
| checking signatures | Servers and clients take turns. The signatures of strangers, and for a minute those of a sponsor whose user sent a bad one, are checked apart. | `server/src/checks.rs` |
| places for handshakes | The address with the most unfinished handshakes loses its oldest. A handshake under 400 ms old is dropped only for an address that has fewer. The first 16 of a listed server's address do not count. | `net/src/accept/handshakes.rs` |
| a primary's link | Answers to reads slow down while votes queue on the link. Accounts take turns by the size of their answers. | `reads/src/serve/answers.rs` |
| memory for frames | Each account has a budget, drawn on as bytes arrive, and again for what the decoded message takes. All secondaries also share one, and so do all users. When that is used up, each user may still send one save or chunk at a time. | `net/src/accept/arriving.rs` |
| memory for replies | A sponsor whose users hold little of that memory can always queue a whole answer. | `net/src/outbox.rs` |
| places for connections | An account that holds a third of the places loses its oldest connection. When the table is full, the largest holder loses one. | `net/src/accept/clients.rs` |
| places for reads that wait | Once a ring's 16,384 are taken, each user and each sponsor has a few more. | `reads/src/serve/reserve.rs` |

Strangers together get 200 ms of processor time a second, and so do the first cheap messages of new connections. A client's
connection that sends something invalid, or a server that does so over 100 times a second, gets 10 ms a second until it
has behaved for 10 s. No message is charged more than 100 ms for its handling, so a pause of the server leaves no debt. A known user has no limit on reading or changing files, and all users of one sponsor, like the sponsor, may send each server 100 kB a second of
other requests, such as changes of rights.

Threads, sockets, memory, connections and a leader's queue are shared among sponsors first, and then among each sponsor's users. Servers go before clients (`machine/src/inbound/`, `net/src/accept/`).
