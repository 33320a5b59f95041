# Credit

**Decided:** a member holds about a second of what its ring has lately certified, and refuses the rest before it checks a signature. A server also refuses a save
that has waited half a second at its door. A client's credit follows f+1 members' refusals. A save carries its caller's patience.
**Status:** replaced by [one fair rate](one-fair-rate.md). It held for gateways when processors were the limit. [Thousands of separate clients, links and floods](#what-is-still-missed) missed their targets.

## The problem

Offered twice what it carried, a ring answered 30 to 45% of that, and stayed down after the load had gone. A client had up to 4,096 saves open, and served its
oldest first. Saves were shed at five ages (2, 3, 5, 10 and 15 s), none of which was the caller's. There were four refusals and two retry policies. The second
policy caused G4c, G4f and G4g, whose tests passed as soon as it was deleted.

## The model

- **Room** is weight, queued or in flight. Counting only the leader's queue would miss a backlog that is in blocks already, and a witness has no queue.
  The rate does not decay in a stall. An idle ring has shown no rate, so a burst may pass the limit for a second.
- **Fairness** is one test: whoever holds under half an equal share has room, as a user or as a sponsor.
- **Credit** is not sent as a number, which would need state for each connection in each ring. A connection starts with 4,096, a refusal takes one away,
  and an outcome gives one back. The server's reading is bounded apart from that, by each account's line and each sponsor's memory.
- **A refusal** says when to retry, and for how long the server has been refusing. With the second figure a client can tell that its save began in an
  overload. Only those fail early, so a burst, or the backlog of a pause, is served whole.
- **A sent save always ends as unknown.** Even if all members refuse it, a liar among them has the signed request. A flag in the signed update, which its
  clones share, says whether any call has sent it.
- **Retries** keep one timer, since a lying leader and a lost answer change no link. They name the id, and wait for the time that a member gave. A member
  that has replied to nothing newer is asked about 20 saves a second at most.

## Steps, and what each gave

`lab/overload.py`, four primaries on one core, f = 1, four times the load, one run each. The machine was crowded (load 100 to 400), so these figures
only steered. In these rows "carried" was set by hand, to 2,500 saves a second for gateways and 2,000 for 400 separate users who give up as a gateway does.

| step | answered a second | failures' p99 | median wait 10 s later |
|---|---|---|---|
| room in the pool only, gateways | 2,150 | 30 s | 17 s |
| and refusal at the door | 2,320 and 2,550 | 28 to 29 s | 3.4 and 1.5 s |
| and a gateway goes by its own credit (with the leader's larger blocks, which gave the rise) | 3,240 | 0.2 s | 0.11 s, as before |
| the same, 400 users | 2,360 | 30 s | 0.26 s, and failures |
| and saves already in line give up too, 400 users | 2,730 | 1.9 s | 0.11 s, as before |

With "carried" found by the ramp: f = 1 at twice 2,345 answered 142%, and f = 2 on two cores at four times 3,665 answered 96%. In both, 99% of failures came
within 1.5 s, and no leader was replaced. Saves of an overload's first seconds wait for up to 30 s, and a few of them time out.

## Wrong guesses

- **That the backlog would reach the pool.** Clients come last in a pass, so on full processors it stood in the sockets and behind the signature checks of
  every member at once. Hardly anyone refused. Hence the door. A stamp from the client's clock would measure that wait more exactly, but would take a slower
  route for an overload. It was not built.
- **That f+1 members would keep saying so.** A client that holds back hears no refusals, the word lapsed, and its line grew to 30 s.
- **That a repeated request should have the best claim.** A flood then repeats itself, and shuts out its colleagues: a censor's test fell to 53 prompt saves of
  60, where 55 are needed.
- **That a word of fullness may be extended to now.** Nine saves failed while a ring was draining after a pause.
- **That every client should give up within 2 s.** In the simulator, 5 saves then failed after a pause, and 22 after power cuts on starved processors. The tests demand
  none. So only a gateway gives up soon, and others wait until the ring has refused for half of their patience.
- **That half a second at the door always means a backlog.** On processors that are 250 times slower it is a few messages. So 64 late saves a second get in.
- **That K27 was a matter of room.** One user sent different saves to each member. Each member guaranteed two, and those filled the leader's link. Other saves waited
  up to 2.5 s to be promoted. Guaranteed requests now leave a fifth of the weight to the fair queue, and none waits a second.
- **That the guests' flood was one of saves.** Its worst part was changes of rights, which were rationed by key, under 1,000 keys. With one ration for all, the
  others' p99 excess fell from 1,562 to 264 ms (runs of 20 and 30 s, with the fifth of the weight too).

## 12,000 separate clients

Over 1% of their saves went unanswered at a fifth of the peak. In a run of 12,000 users the errors said that every member was unreachable, and the lab's one
process held 19,825 connections, under a hard limit of 20,000 file descriptors. So that figure was the lab's. Even 4,000 users reach the limit in an overload.

## What is still missed

Each figure is one run on the crowded machine.

- **Thousands of separate clients.** 3,000 that wait as a command does, at twice 1,800 a second, got 30% of that answered, and waited 10 s afterwards.
  4,000 that give up got 36% at four times the load, and ran out of descriptors. Each has a save or two open, so credit holds little back. The cause was not
  traced. A refused save goes on to further members, which is the first thing to count.
- **Links.** Behind 40 Mbit/s with shaped packets, four times 1,500 got 45% answered, and five leaders were replaced. In an earlier such run the busiest primary's incoming link was full.
- **Floods.** The others' p99 excess was 264 ms beside the guests' flood, and 1,210 ms beside one user's, at its large saves or labels, with one leader replaced.
- **A pause of 2 s** at 0.3 of the peak is over within 8 s, but gateways refuse 1,388 saves meanwhile. It was 2,998 until a prompt outcome earned credit at once,
  and a gateway waited 3 s without credit in place of 1.5.

With syncs of 100 ms, four times 1,466 first left 92 saves a second failing after the overload. Once the room counted the members' measured delay, none failed, and
186% was answered. Other changes landed between those two runs.
