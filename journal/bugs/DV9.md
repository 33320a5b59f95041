# DV9: `admin revoke` of a device's key left its person her rights

**State:** fixed

## How it showed

A model found it, trying to break the new rule. The device stayed in her list, so she could end her only working one. `set-owner` failed with such a key.

## Cause

The administrators' commands took any key for a person.

## Fix

A device's key means its person there too, but for the owner of a private project.

## Cost

The administrators cannot end one device alone.

## Tests

`w27_a_person_ends_her_lost_first_key_from_another_device_and_keeps_her_projects`, in `cli/tests/cluster/lost_names/devices.rs`.
