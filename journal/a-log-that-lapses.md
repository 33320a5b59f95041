# A log that lapses

**Decided:** a vote log stops being sound 60 s after its server stops, and a recovery that gives up a quorum waits for that. It holds. The rules are R1 and F9, and the code is in
`store/src/provenance.rs` and `admin/src/recover/lapse.rs`.

## The problem

Members with sound logs go on without anyone's word. So a quorum that had been given up, and was started again days later on machines that had not rebooted, confirmed saves ([OP19a](bugs/OP19a.md)).

## The server's half

| option | verdict |
|---|---|
| A lease that someone renews | No: a quorum could not do without that someone. |
| Age the tally from its last record | No: a server whose ring has no quorum writes nothing, and would lapse while it runs. |
| The file's time of change | No: that is the wall clock, which can be set back. |
| **A thread stamps the tally each second with the time since the boot** | Chosen. Nobody can set that clock, it runs during sleep, and it ends with the tally. |

A lapsed tally still proves that a log is short (R2). One of an earlier release has no stamp, and counts as lapsed. After an upgrade all members answer, and R1 then needs 5 s and no operator.

## The command's half

It waits only if the members that do not answer are a quorum. We first asked each member how long it had not heard from the others, and counted that as waited, so that a recovery which began
a minute after the failure did not wait at all. That was wrong: silence does not show a stop, and an operator stops members that are cut off just before she recovers ([NO3](bugs/NO3.md)). Now only the command's own pauses count. Each round of plans that gives up a quorum costs the minute.

The wait comes before the fence. After the order it would cost no outage, but a quorum that returned while the new members were off would still confirm saves. And members that return before the fence lose nothing.

Most tests of recoveries with real servers give up three of four members seconds after they stop. Each would take most of a minute longer. A shorter lapse for tests would change what every test of a restart exercises. So the operator
can say `--powered-off`, which is true after a fire or a power cut, and those tests say it too. In the simulator we tried the wait in every recovery: 304 of 311 tests passed, and the other seven ran out of their 90 s or outlived a request. We left their limits alone, so only `lapses.rs` waits.

## Cost

P34's exception grows. Members that stop together for a minute, while another is dead and no secondaries answer, now wait for the operator. A quorum that is only cut off, or paused, is not stopped: no system can tell it that it was given up.
Nor is one that comes back with most of the followers ([NO1](bugs/NO1.md)).
