# ND8: a watch sent a marker 5 s before an output that was made with `O_TMPFILE`

**State:** fixed

**Found by:** a model, testing the rules on order and on databases.

## How it showed

A program linked its file into place, closed it 400 ms later, and made `done`.

## Cause

Linux reports no close under the new name, and the watch asked only once whether the file was open.

## Fix

It asks again after each reading of the notices, until the name is closed, written or sent.

## Cost

A `stat` each 100 ms for each new file that is open and unwritten. An empty output, or one that stays open until a round has sent it, is still missed. That comes from reading the code.

## Tests

`sync::order::a_file_that_was_linked_in_while_open_comes_before_the_next`.
