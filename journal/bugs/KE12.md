# KE12: five small faults of the commands

**State:** fixed

## How it showed

1. `mv -r` to a project's root deleted an object with bytes that was named like its folder. Such an object also stopped the download of every file in that folder.
2. `certificate check --local` refused a large private file that was copied after a change of key.
3. A co-writer's name reached the terminal unescaped.
4. `keel` panicked when standard error was on a full disk.
5. `cp` to `/dev/fd/1` wrote its report over the copy.

## Cause

1 and 5 judged a thing by its name. 2 tried one key for both chunks and indexes. 3 and 4 came from each message being printed in its own way.

## Fix

1. The move is refused. A download takes the object for its folder, and reports its bytes as an error.
2. Each key's chunks are tried under each key's indexes.
3. Messages go through `note!`, which escapes them.
4. `note!` also ignores a failure to write.
5. The destination's device and inode are compared with those of standard output.

## Cost

None that matters. A newline in a local name can still start a new line in a few messages of the client library.

## Tests

In `cli/tests/cluster`: `folders::an_object_with_bytes_and_a_folders_name_...`, `private_projects::the_certificate_of_a_copy_...`, `folders::no_message_lets_a_name_drive_the_terminal_...` and `folders::a_copy_to_standard_output_...`.
Planted: `move-drops-bytes-as-a-marker`, `certificate-tries-one-key-for-both`, `message-is-not-escaped`, `copy-to-standard-output-is-reported-there`.
