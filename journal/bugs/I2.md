# I2: whoever invited a user could give her a key that he held too

**State:** fixed

## How it showed

A manager redeemed Ada's invitation himself, and sent her a backup of that key under the invitation's name. Her `keel login` succeeded. He then read every private project that was shared with her.

## Cause

`keel login` guessed the kind of file from its content. So one command took both a file that comes from someone else, and a file that must come only from oneself.

## Fix

A backup is restored only by `keel login --backup FILE`. Plain `keel login` refuses one before it writes anything, and says why. An invitation holds no user's key: that is always made on her machine.

## Cost

One flag. A script that restores a backup must add it. A sender who also talks the user into that flag, against what its help and the refusal say, still succeeds.

## Tests

`lost_keys::a_key_that_is_sent_as_an_invitation_is_refused` in `cli/tests/cluster`. Planted: `login-takes-a-key-for-an-invitation`.
