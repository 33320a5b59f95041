# K55: signing out of `keel web` left its token working

**State:** fixed

## How it showed

After signing out, the address in the browser's history signed in again.

## Cause

Signing out replaced only the cookie.

## Fix

It replaces the token too, and with HTTPS the file `web.token`.

What a gateway's reads and a split's boundary show to servers is unchanged, and breaks no promise. The brief asks for no secrecy from servers, and P51 leaves out names even in a private project.
P44 is about what honest servers show to users, and a read's hints go only to servers. A boundary does reach users who are no members, in the ring's range, as the start of one name.
[guarantees.md](../../docs/guarantees.md) listed both among its limits when the promises were frozen, and P44 is taken from there. An operator who names the boundary shows nothing.

## Cost

To sign in again without HTTPS, the site must be started again. Another site that is running on the same profile keeps the old token until it stops.

## Tests

`signing_out_ends_the_token_too` in `cli/tests/cluster`, and for the file the test with HTTPS in `web/tests/test_devices.py`. The planted bug is `web-token-outlives-signing-out`.
