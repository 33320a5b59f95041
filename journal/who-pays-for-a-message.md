# Who may send a message, and who pays for it

**Decided.** One table says who may send each kind of message (`crates/machine/src/admission/table.rs`). Every message is charged
to an account (`accounts.rs`). Servers and known users share each thread by measured time, with no fixed limit. All strangers
share a fixed allowance. Memory for frames, the network's threads and places for connections are shared by the same accounts
(`crates/net/src/accept/`).

## The problem

Three attacks had worked on real processes.

- A secondary sent members forged `Standing` messages, and added 600 ms to every save. The check of the sender's role came
  three lines below the arm that handled that message. Such checks were spread over three crates.
- 48 anonymous connections to each member stopped all large uploads. A frame's header reserved up to 8 MiB of a pool
  that all clients shared.
- Connections took turns by the message. So a costly message, or a second connection, bought a larger share.

## What the table can know

The role is in the directory, and the questions that we have asked pass by as actions. So both are checked at the door.
Membership is harder: the ring part may enter an epoch before anything is certified in it. The door therefore refuses only a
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

A server knows a user by a pass, which only reads and uploads carry. Trusting the author of a `Submit` would let whoever has seen
a request replay it at that user's cost, and an `Await` names nobody. A pass in both would add 96 bytes to each. Instead, the
client reads its user's own right once on each connection, with a message that already existed.

## Memory for frames

Reserving as bytes arrive is not enough by itself: at 20 MB/s an attacker really fills 128 MiB in under 7 s. Half-read frames
could also all wait for each other. Evicting the oldest frame would hit honest uploads on slow links first. So each account has a
budget of its own, and one frame of each budget may overdraw it.

## What the floods showed

`keel-lab` has a flood for each role ([how to run them](../docs/lab.md#floods)). These runs had four sites, f = 1, one secondary a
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

## What this does not solve

- A user with the right to write, or a primary that forwards, can still fill a ring with valid requests. What others then wait is up
  to the leader's window, and not to admission. A user's flood of empty saves gave 379 and 766 ms in the last of the runs above.
- Every listed server may fetch every project. A secondary follows a ring on demand, so any secondary may need any ring. Refusing
  primaries outside a ring would hide nothing while that is so. The documents now say this. The table only stops a primary from
  following a ring as a secondary does.
- An owner can give rights to many keys, and each key is an account.
- Budgets for frames are for each server, so many dishonest servers together can pass a small secondary's memory setting.
