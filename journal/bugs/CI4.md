# CI4: a gateway's save waited two seconds to be told that it was not sent

**State:** fixed

## How it showed

The simulated trial `a_leader_that_hides_the_rate_does_not_let_an_overload_in` failed once the round's changes were together, though none of them touched the rate. One save ended as not sent after exactly 2 s.

## Cause

A waiting update looks once a second whether to give up, and gives up only while a rate holds. With a leader that hides the rate, that can lapse for a moment. This comes from reading, and from the wait's exact length.

## Fix

An update that is overdue looks three times a second.

## Cost

Two more looks a second for each update that has waited at a gateway for over a second.

## Tests

That trial, unchanged.
