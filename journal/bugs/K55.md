# K55: signing out of `keel web` left its token working

**State:** narrowed

## How it showed

After signing out, the address in the browser's history signed in again.

## Cause

Signing out replaced only the cookie.

## Fix

It replaces the token too, and with HTTPS the file `web.token`.

What a gateway's reads show to servers is unchanged, and breaks no promise. The brief asks for no secrecy from servers, P51 leaves out names even in a private project, and a read's hints go only to servers.

**Open:** a split's boundary. Honest servers show it to users who are no members, in the ring's range, and it is the start of one name. [guarantees.md](../../docs/guarantees.md) lists that among its limits,
but P44 makes no exception for it. No fix was tried. Splitting only between projects would leave a busy project in one ring, and hiding the range would change every header and proof.

## Cost

To sign in again without HTTPS, the site must be started again. Another site that is running on the same profile keeps the old token until it stops.

## Tests

`signing_out_ends_the_token_too` in `cli/tests/cluster`, and for the file the test with HTTPS in `web/tests/test_devices.py`. The planted bug is `web-token-outlives-signing-out`.
`splits::a_split_shows_no_name_to_someone_who_is_no_member` in `cli/tests/cluster` is expected to fail.
