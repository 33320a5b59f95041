# K42: a flood of handshakes kept out a restarted server's links

**State:** narrowed

## How it showed

The documents admitted it. In a test, a flood from thousands of addresses left a server's handshake no place.

## Cause

Addresses shared the places for handshakes equally, so enough addresses took them all.

## Fix

A server looks up the listed servers' addresses once a minute. The first 16 places of such an address do not count, so it always gets those, and keeps them.

## Cost

One lookup a minute for each listed server that has a name and not an address.

## Tests

`a_flood_from_thousands_of_addresses_does_not_keep_out_a_listed_server` in `net/src/accept/handshakes.rs`. The planted bug is `connections-of-many-addresses-keep-servers-out`. The lookup itself has no test.

## Attacked

A lying server's name could resolve to thousands of addresses, each of which had kept places, and a flood from those shut the others out again. Only the first four of a name's addresses now have them
(`a_liar_whose_name_has_thousands_of_addresses_does_not_keep_out_a_listed_server`, `connections-of-a-liars-many-addresses-are-kept`).

## Still open

Before the handshake, only its address tells a server from a stranger. So a stranger who shares that address still keeps it out, and a server that dials from another address than its listed one gains nothing.
`a_flood_from_a_listed_servers_own_address_does_not_keep_it_out` is marked as expected to fail. A flood that outruns the handshakes' thread fills the kernel's queue, which all dialers share. That has no test.

No choice of places can pass that test but by luck: the server's call and the stranger's have the same address, and differ in nothing else. A cure needs a first packet that proves its sender cheaply, such as a MAC under a key that the two servers share. That is a new handshake, and was not tried.
