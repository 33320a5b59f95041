# KE7: `verify --local` vouched for a private file whose bytes no server held

**State:** fixed

## How it showed

A writer saved junk, with an envelope that named the right bytes. `verify --local` said that the file was in Keel, `sync --checksum` sent nothing, and `cat` failed.

## Cause

Servers keep the stored tree, and readers follow the tree in the envelope. Nothing checked that the two belong together.

## Fix

An envelope that names one chunk opens only if that is the stored chunk. For a larger file, `User::is_kept` checks that every chunk of the readers' tree is a leaf of the stored tree. `verify --local`, `verify --read` and each comparison of bytes by `sync` ask it. So does a `sync` that finds a later version with the content that it has recorded, and it saves the file again.

## Cost

Comparing a large private file takes one more lookup, and fetches the indexes of both trees. Not measured.

## Tests

`private_projects::verify_does_not_vouch_for_a_private_file_whose_bytes_no_server_holds` and `private_projects::verify_does_not_vouch_for_a_large_private_file_whose_version_keeps_other_chunks` in `cli/tests/cluster`.
Planted: `envelope-names-another-chunk`, `envelope-names-another-tree`, `sync-believes-a-known-envelope`.

## Attacked

- Plain `verify` called such a version saved, `certificate check --local` vouched for a large one, and `restore --at` took a large one for unchanged and left it. All three now check. So `verify` fetches the indexes of every large private file, and twice with `--local`.
- `is_kept` fetched an index again each time that a tree listed it, so a few kB could keep it busy for as long as terabytes would. It now opens each once.
- The fix kept `restore --version` from replacing a malformed version of one chunk, which no longer opens. It now reads only that version's number.
- An honest file that was joined from parts under two keys passes.

Tests: `a_private_version_that_keeps_other_chunks_is_neither_called_saved_nor_left_by_a_restore`, `checking_that_a_private_file_is_kept_fetches_a_repeated_index_once` and `a_private_file_is_kept_though_it_was_joined_from_parts_under_two_keys`.
Planted: `verify-believes-an-envelope`, `restore-believes-an-envelope`, `certificate-believes-an-envelope`, `repeated-index-is-checked-again`.
