# PC11: `--exclude` read some lines of a `.gitignore` otherwise than Git

**State:** fixed

## How it showed

A model, checking a record against every promise, found it. The usual line for macOS's file `Icon\r` left out a folder `Icon`.

## Cause

All white space was trimmed from a line's end, by Keel and again by the `ignore` crate. That crate takes a backslash within brackets for a letter, and three stars for one.

## Fix

A line loses one carriage return and its unescaped spaces, as in Git. Other white space at its end is put in braces, which the crate leaves alone. A run of stars is `**` if it is a whole part, and otherwise `*`.
A backslash within brackets is refused. So is `a**/b`, which Git reads against its own manual.

## Cost

Two rare kinds of pattern are refused, with the spelling to use.

## Tests

`exclude::tests::patterns_read_as_in_git` and `a_pattern_that_cannot_be_read_as_in_git_is_refused`. Planted: `exclude-trims-every-carriage-return`.
