# RG13: behind a proxy, a stranger held up every sign-in

**State:** fixed

## How it showed

A model found it. After 1,000 made-up codes from her address, Ada waited 25 s.

## Cause

A queue had no limit, and went by the connection's address.

## Fix

A queue holds 128. A site with no certificate goes by the address that its proxy adds to `X-Forwarded-For`.

## Cost

Whoever shares the stranger's address, or his queue of the 32, gets 429 while he keeps it full. A proxy that speaks HTTPS to the site still counts as one address.

## Tests

`a_queue_that_strangers_fill_is_short_and_goes_by_the_address_that_a_proxy_adds`, in `web/src/bounds.rs`.
