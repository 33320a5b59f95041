# WN14: a gateway served in the clear beyond loopback, and only warned

**State:** fixed

## How it showed

A model, reading the manual for warnings that admit harm, found it. The site's token crossed the network in the clear.

## Cause

HTTPS was optional on every address.

## Fix

`keel s3` and `keel web` exit with 2, unless they have a certificate, or are given `--no-tls`. That flag is for a proxy that adds HTTPS.

## Cost

Such a gateway's command needs one of the two.

## Tests

`no_gateway_serves_in_the_clear_or_decrypts_for_anyone_unasked`. Planted: `gateway-serves-in-the-clear`.
