# K39: a ring that is taken over can harm the servers of other rings

**State:** fixed in part

A handover carries its order. A stolen ring can still get its own members throttled, which `a_stolen_ring_gets_no_honest_member_throttled` in `consensus/tests/member/forks.rs` shows, as an expected failure.
The thief shows one honest member a false key for another, and then has that one sign a VIEW-CHANGE every 2 ms. See [chains that do not grow](../chains-that-do-not-grow.md). The rest of this entry is from before that.

## How it showed

The catalog lists a seat that a forged handover gave, with no order. By reading, the server that is named then copies the ring, and the ring can have honest servers throttled everywhere, and refuse its own recovery.

## Cause

A handover does not carry the order that moved a seat. A server opens a replica on any primary's heartbeat, since that is how it finds its rings after losing its disk. And offences are counted by server.

## Fix

None. Two were tried.

- **Opening fewer replicas.** A server opened a child ring on another's word only if it had a replica of the founded ring. `a_half_moves_to_other_servers_and_splits_again_there` in `sim/tests/splits.rs` then failed, with no thief at all.
  By reading it stops no thief either, whose heartbeat opens the founded ring. A server that has lost its disk has no order to go by, so a real fix puts the order into each handover, and so into every epoch chain and certificate. That was not tried.
- **Counting offences by ring.** A replica ignored a peer that sent it over 50 invalid messages a second, which is below the rate at which a server is throttled. The tests of one member passed, as did the simulator's attacks. It was not kept: it covers only the consensus part,
  it silences a member that would now only be slowed, and no test shows an honest server being throttled, so nothing showed that it helps.

## Tests

`only_an_order_gives_a_server_a_seat` in `sim/tests/seats/stolen_ring.rs`, which is expected to fail. It shows only that the catalog lists such a seat.
