# B8a: the keys of an ended epoch can lead a member that is still behind that epoch's end onto a fork

**State:** an assumption. See [the guarantees](../../docs/understand/guarantees.md#assumptions). What follows is from before that.

## How it showed

It was found while [B8](B8.md) was being fixed. A member knows of a handover, and has not yet fetched the blocks up to it. It is shown a forged certificate of that epoch for a lower block, which a lying leader had proposed to it, and makes that block final.
By reading, a present member that lies can do the same with its answer to a fetch of a range. It takes 2f+1 keys of the ended epoch.

## Cause

A certificate of an ended epoch is believed if it is no higher than that epoch's end. A member that is far behind catches up by those, from the bottom up, and cannot tell until the end whether they lead to the handover.

## Fix

None. Tried: a member that knows of a handover ignores every other certificate of the ended epochs, and fetches only by hash from the handover down. The test below then passed, as did the tests of one member, and the
simulator's tests of seats, splits, keys and restarts. The storms were not run.

It was not kept, because the thief only has to answer first. With the test's two answers swapped, the member still made the fork final. Until it hears of the handover, a member cannot tell that certificate from a true one.
[protocol.md](../../docs/protocol.md) proves, under rule E1, that no rule can, if the thief also has those servers' identity keys. Against one who has only their voting keys, see below. And every member that is behind a handover would lose its fetches in ranges, and hold all the blocks up to the handover before any was final.

Also tried: a member takes a certificate from the answers to its SYNC only once f+1 members have shown that header. Neither test below then made the fork final. But a member could no longer catch up from a single honest server, which is all that it may have.
Eight of the simulator's 53 tests of absences, fetches and recoveries failed, among them `a_leaver_gives_the_new_members_the_blocks_or_the_state_that_nobody_else_has` and `a_survivor_that_has_restarted_gives_its_state_to_one_that_is_behind`. So did five of one member, such as
`a_starved_member_gets_its_certificates_from_any_other`. That would strand saved data with no thief at all, so it was not kept. By reading it is not enough either, since a range, a copied state, relayed votes and a VIEW-CHANGE bring certificates too.

To take certificates only over members' own links does not help. The thief in both tests is one member, which the ring must tolerate.

## Cost

None.

## Tests

`e1_the_keys_of_an_ended_epoch_cannot_lead_a_member_that_is_behind_onto_a_fork` in `consensus/tests/member/epochs.rs`, which is expected to fail. So is
`e1_the_keys_of_an_ended_epoch_cannot_lead_a_member_that_has_not_heard_of_its_end_onto_a_fork`, in which the thief answers first.
