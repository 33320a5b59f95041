# RA2: a leader that works hard and ignores some saves gets them refused

**State:** open

It can hold best-effort saves for 2 s, which looks like an overload to every member. A cure would have to guarantee every save within the rate. See [two slow leaders](../two-slow-leaders.md).

**Tests.** `a_leader_that_works_hard_and_ignores_some_saves_gets_none_refused`, in `sim/tests/views/sick_leaders.rs`, which is expected to fail.
