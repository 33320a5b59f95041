# KE9: a download wrote into another local user's draft

**State:** fixed

## How it showed

Another user made the hidden draft in a shared folder, with mode 666. A download of a file with mode 600 filled it and renamed it, and that user owned the result.

## Cause

The draft's name is a public hash, and any regular file of that name was resumed.

## Fix

A draft is created exclusively. An existing one is resumed only if it is this user's, and gives others no more than a new one would. Any other is removed and made anew. If it cannot be read or removed, the download fails before it writes.

## Cost

Downloads start again, and do not resume, on a file system that shows another owner or a wide mode for every file. In a sticky folder, another user can make a download fail.

## Tests

`a_draft_that_another_user_could_have_open_is_not_resumed` in `client/src/handle/content/draft.rs`. Its case of another owner runs only as root. Planted: `draft-of-another-user`.

## Attacked

A read-only draft was first given mode 600, and so passed as private although others could have it open. That `chmod` also followed a link, if one was put in the draft's place. Such a draft is now only locked and replaced, so a download that was killed just before its rename starts again.
Test: `a_read_only_draft_that_others_could_read_is_not_resumed`. Planted: `read-only-draft-is-resumed`.
