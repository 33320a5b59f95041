# VR10: her own sign-out spent all her devices

**State:** fixed

## How it showed

A model found it in the fix of [UR3](UR3.md). The lost browser pasted 256 codes, and Ada could add no machine after she had signed out.

## Cause

The site allowed as many open codes as she has devices for all time.

## Fix

It allows 16.

## Cost

A thief still costs her 16 at each sign-out, and she can paste only 16 codes in an hour.

## Tests

`test_a_sign_out_spends_few_of_her_devices`, in `web/tests/test_sign_in.py`.
