# NO1: sites that were given up confirm saves again, on their own secondaries' word

**State:** open, and it cannot be fixed while P34 stands and three lost sites can be recovered. A model found it, trying to break rule F9.

## Cause

Rule R1 lets 2f members go on if followers answer at over half of the sites. Those at the lost sites were off during the recovery, so they have no reservation. This is what is left of [OP19a](OP19a.md).

## Why no rule can end it

Sites a, b, c and d each have a member and a secondary. Call the six servers at a, b and c the *returners*.

| time | a power cut | a recovery |
|---|---|---|
| 0 | The returners stop. | The same. |
| between | Nothing happens. | The operator gives them up, and the ring goes on at d, e, f and g. |
| T | The returners start. Nothing outside their sites can be reached. A user at a saves. | The same. |

The returners and the user have the same disks, clocks and messages in both, since none of them runs between 0 and T, and nothing reaches them afterwards. So whatever their rules are, they act alike.
After the power cut, P34 demands that the save succeeds with no order: secondaries answer at three sites of four, so its exception does not apply. So the save succeeds after the recovery too.
The new ring may have given that version's number to another save by then, so it cannot take this one in later. T can be any time, so no wait in `recover` helps.

That leaves three ways out, and each gives up a promise:

| way out | its price |
|---|---|
| The returners wait: a follower whose own log has lapsed does not vouch, or R1 demands every site. | A power cut of over a minute at three sites waits for the fourth, or for the operator. P34 would need a wider exception. It is a change to the last case of `RollCall::is_over`. |
| `recover` refuses to give up a quorum together with most followers. | Three burnt sites of four could never be recovered. |
| The returners need a lease that someone outside renews. | It is the first way, with one more thing that can be down. |

A follower or a user who has heard of the recovery ends the bug, and so does any link to the new ring. The saves are then set aside, and their authors are told.

## A second reader

A second model read the argument, and agrees. It looked for a fourth way, within the one exception that P34 was allowed to gain: a joint stop of a minute, which secondaries must still end with no operator.

- **Something that `recover` leaves behind** cannot reach servers that are off, and a clock tells both stories alike.
- **A lease that is issued before time 0** is the same in both. If it has lapsed by T, the power cut waits. If not, `recover` must outwait it, and T may be later still.
- **Counting e, f and g's sites** helps only if the returners knew of them at time 0. A cluster of four sites has none.
- **A client that asks the outside first** cannot save after the power cut either.

So the row stays.

## Tests

`audit/bugs/NO1.sh`, which is expected to fail.
