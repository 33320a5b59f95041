# WN13: `keel s3 --public` decrypted a private project for anyone, and only warned

**State:** fixed

## How it showed

A model, reading the manual for warnings that admit harm, found it.

## Cause

The warning came once the gateway was serving.

## Fix

It serves nothing, and exits with 2, unless it is given `--yes`.

## Cost

Such a gateway's command needs that flag.

## Tests

`no_gateway_serves_in_the_clear_or_decrypts_for_anyone_unasked`. Planted: `public-gateway-decrypts-unasked`.
