# LM1: by default, every account at the provider could enrol

**State:** fixed

## How it showed

A model found it, by reading the manual's own warning.

## Cause

`provider.require` was optional.

## Fix

The site does not start without it. A required `iss` admits every account ([UO3](UO3.md)). A provider on loopback is exempt, since no other machine's browser can reach it.

## Cost

Such a site needs one more line before its upgrade.

## Tests

`a_site_does_not_start_until_its_settings_say_who_may_enrol`, in `web/src/lab/settings.rs`.
