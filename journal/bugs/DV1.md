# DV1: `unshare` in a private project left the person's other device

**State:** fixed

## How it showed

A model found it, trying to break the new rule. An owner removed the key that `unshare` named for Vera, and the new key was wrapped for Vera's laptop.

## Cause

A private project knows each device by itself.

## Fix

The list of members proves whose each device is, so the catalog is not needed. To remove or lower another person's key does the same to her other devices.

## Cost

One more fresh read for each change. An owner cannot take away just one of another's devices, but can share again with the others.

## Tests

`w27_a_person_ends_her_lost_first_key_from_another_device_and_keeps_her_projects`, in `cli/tests/cluster/lost_names/devices.rs`.
