# Fresh reads at the site's member

**Decided:** a fresh read, and a read just after a save, go to the member at the reader's site. That member pushes to its own site every 50 ms, and to a site with no member every 12.5.
**Status:** holds. It supersedes the pace in [the trees of secondaries](the-trees-of-secondaries.md). **Code:** `client/src/core/read/route.rs`, `client/src/core/read/unpushed.rs`, `reads/src/follow/feed.rs`, `reads/src/serve/fresh.rs`.

Figures are single runs of 8 to 15 s, on 32 cores that were busy with other work. Cores move by a tenth between runs. Waits are median/p99, in ms.

## The problem

At a tenth of the peak a read cost a secondary 435 µs. Yet `one-cache.toml`, which has only plain reads, costs 27 µs a read. So the rest was not the read. It was rounds of attestations, the
pushes that end them, and the waking for both. The site's member has the newest state without a push, and already writes to every other member.

`peak.toml --set files=6000 --load 0.1`, before the servers ran on one loop:

| | secondaries' cores | primaries' | fresh reads' excess | spread |
|---|---|---|---|---|
| before | 2.78 | 7.72 | 10.3/60 | 30/167 |
| at the member, pushes every 20 ms | 2.13 | 7.61 | 6.3/57 | 32/174 |
| **every 50 ms** | 1.95 | 8.17 | 6.3/58 | 46/182 |
| every 100 ms | 1.70 | 7.44 | 6.3/57 | 81/178 |

We chose 50. A pace of 100 nearly doubles the median spread again, and is the lag for which a follower puts its parent on probation.

The p99 of the spread seemed to rise. Each run has only 97 samples, and the slowest were all at sites with no member, whose pace was still 20 ms. We shortened that to 12.5. At f = 1, where half
the sites have no member, a ring then makes at most as many pushes as before, and at f = 2 about half. Two pairs of runs of 60 s gave 31/252 and 29/176 before, and 51/195 and 48/164 after. The first pair was badly crowded.

## What stays

- **The secondaries' rounds.** Without them a site with no member pays a further round trip, and so does a site whose member is down or lies.
- **The 16 ms between rounds.** We meant to give it up for the server's tick. But that tick is zero on an idle server, so one reader could make every member sign as often as she liked. It is a bound, and saves no waking.
- **The request to hurry.** A user who keeps reading at the member keeps raising her floor past the secondary's, and would never leave. So only a save or a fresh read sends her there, for 60 ms, and her return may need one hurried push.

The 2 ms between a secondary's pushes and the 6 ms between hurried pushes are gone. Attestations already shared the votes' signature, so no rule changed.

## The slowest fresh reads of a quiet cluster

They took 630 ms. **We guessed** that the site had not yet followed the ring. But plain reads in the same run were quick. Of each site's first fresh reads of a project, 87 in 123 took over 300 ms, and of the later ones 22 in 773.
The secondary had to dial each member, which takes two round trips, and each member had to dial back.

A member's links are always open. At a site with no member, the ring's first secondary now asks for attestations every 40 s. With 128 processes (`quiet.toml --load 0.1`, 4 primaries and 12 secondaries a site) fresh reads went from 140/580 to 129/159.

## A faulty member

The longest fresh read in `sim/tests/attacks/own_member.rs`, where a healthy one takes 110:

| the site's member | reads begin at the secondary | at the member |
|---|---|---|
| is silent | 830 | 445 |
| lies | 194 | 275 |
| replays old answers | 337 | 443 |

445 is the round, the 150 ms before a hedge, and a fresh read at the next member. The hedge does not go to the site's secondary, since that is fed by the member that was late. Once the client has learnt, the median is 185 to 192 either way.

## What went wrong on the way

- **A download paid for each silent cache with a whole chunk,** 2.5 s. The read before it used to find those caches cheaply, and now went to the member. A chunk's first hedge now pings the site's other servers.
- **A crowded member first sent every reader away,** for 30 s, once any answer had queued for 300 ms. The pacer starts slowly, so a rise in load was enough, and the secondaries' links were cold. Now only a reader whose own answers queue is told, and she stays away for 2 s at first.
- **At a site that is cut off,** fresh reads with no quorum make every local server look silent, and a plain read then went only abroad. Probing later in the read broke the bound on requests in an overload. The read's first hedge now goes to its own site, which adds no request.
- **Behind a firewall that drops a user's packets to primaries,** each new command's fresh read took 2.7 s, where it had taken 0.1. It tried every member before its own secondary. The probe `saw_only` found that, two sessions later.
  A member that has not connected now sends the hedge to the site's secondary, so the price is one hedge. Beginning at the secondary until the member has connected would save that too, but would send the first read of every new process there.

## What it costs elsewhere

| before the loop | before | after |
|---|---|---|
| `all-fresh.toml --load 0.3`: saves' excess; fresh reads' | 22/65; 30/81 | 24/52; 25/70 |
| `quiet.toml` with `slow-signer.toml` | 136/161; 124/176 | 136/164; 125/176 |
| `quiet.toml`, and one user floods every server with fresh reads | 17/39; 30/134 | 16/37; 29/**191** |

A fresh read of a file of up to 1 MiB now always crosses the member's link and its pacer, even if a secondary has it cached. When a member fails or is crowded, the first rounds of its secondary still have to dial.

## Where a read goes

These are the rules and timers as the manual last gave them.

| a read goes first to | if |
|---|---|
| the site's member | it is fresh, or its user saved or made a fresh read in the last 60 ms, and no secondary has shown that header yet (`client/src/core/read/unpushed.rs`) |
| the site's member | it is small, the site is not the ring's home, and the ring has 64 updates a second (`client/src/core/read/busy.rs`) |
| a secondary, which runs the round if the read is fresh | the site has no member, or that member fails to answer, or has lately said that it is crowded |
| a secondary | otherwise |

A member is crowded above 4,000 reads of one ring a second or 8,000 of all, and for a reader whose answer has queued for 100 ms. The client then stays away for 2 s, which doubles up to 32. A fresh read that is late goes to another member, so a faulty member at the reader's site costs one hedge.
At a site with no member, the ring's first secondary asks for attestations every 40 s, so that no reader waits for its links to open.
A member pushes blocks to its own site every 50 ms, or at once for a reader who waits, and to a site with no member every 12.5 ms. A secondary with no reader for 10 s gets saves every 500 ms, and its next read waits for the newest header.
A busy secondary with no child gathers pushes of saves and deletes for up to 250 ms, and executes them together. A read whose answer they could change has them executed first (`reads/src/mirror/gathering.rs`).

## Where each read goes

A read goes to the site's member if it is fresh, closely follows its user's save, or is a small one in a busy ring whose home is elsewhere. Otherwise it goes to a secondary, as it does when the site has no member, or that member is silent or crowded.
A late or lying server costs one more try elsewhere, and a read sends at most 22 requests (`client/src/core/read/`).
