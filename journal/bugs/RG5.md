# RG5: a device that had ended still gave orders

**State:** fixed

## How it showed

A model found it. After `device rm` of an administrator's key, that key ran `admin invite` and `admin set-owner`.

## Cause

Only `admin revoke` looked at the administrators' keys, and only for a person's first key.

## Fix

`User::require_no_administrator` asks of each administrator's and nominee's key whether it would end, by itself, with its person or with its site. `device rm`, the site's **End**, `group end-devices` and `admin revoke` all go through it. `rotate` refuses a key that has ended.

## Cost

A few more reads for each end. A stolen laptop with such a key keeps its user's rights until the `rotate`. The catalog does not check, so a client of 0.3.0 can still end such a key. `keel status` then names it.

## Tests

`w27_a_key_that_gives_orders_cannot_be_ended_and_one_that_has_ended_gives_none`, in `cli/tests/cluster/people.rs`.
