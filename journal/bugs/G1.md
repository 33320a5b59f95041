# G1: a stranger who sent 20 kB a second stopped the replacement of dead servers

**State:** fixed

## How it showed

Beside 2,000 connections of a stranger to each primary, the policy replaced no seat in 140 s, and `keel admin replace` hung.

## Cause

The balancer connected with a random key, and surveys and orders carry no delegation. So after their first 2 ms, its connections and an administrator's waited in the strangers' line, which was 20 s long. Both wait 3 s for an answer.

## Fix

- A client whose handshake shows the key of an administrator or a primary is a known user from then on. That needs no message and no catalog, so it holds during a recovery too.
  The balancer, the job that brings other rings' decisions, and an administrator's profile connect with those keys.
- An operator whose profile is only enrolled shows its delegation to each server that it asks, in a read of the catalog, at most every 2 s.

In the first script, the first seat is now replaced after 31 s, and `keel admin replace` ends after 8 s.

## Cost

An administrator's key now signs TLS handshakes too, as a server's identity does. A survey makes one more small read at each server. A lying primary has a user's share of each server besides its own.

## Tests

`those_who_look_after_the_cluster_do_not_wait_among_strangers` in `cli/tests/cluster/hostile_clients`, and `a_client_with_the_key_of_an_administrator_or_a_primary_is_known_for_as_long_as_that_key_is_listed`
in `machine/src/admission/tests.rs`. The planted bugs are `admission-takes-the-balancer-for-a-stranger` and `introduction-left-out-of-surveys`. The first test makes its own client with a primary's key, so only the script has shown that the balancer uses it.

## Attacked

By reading: a handshake signs 130 bytes or more, and everything else in Keel signs a hash of 32, so neither signature can pass for the other. A key stops being favoured as soon as a server's directory drops it.
A gateway that runs with an administrator's profile has its other users delegate to that lasting key, where the link's key used to be thrown away. Whoever has both the key and a server that saw such a delegation can read as that user.

## Limits

Strangers can still slow each other, as `docs/understand/guarantees.md` says. That includes `keel login`, `keel doctor` in a server's folder, and an operator who is no administrator while a server's copy of the catalog is not current.
