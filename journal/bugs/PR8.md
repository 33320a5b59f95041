# PR8: files from the site's zip had times that were wrong by the user's time zone

**State:** fixed

## How it showed

A model found it, unpacking in Boston's zone. Fresh files lay hours in the future.

## Cause

The zip had UTC in a field that tools read as local time. The note of what was left out had no time.

## Fix

Every entry has an extended timestamp too, which is in UTC.

## Cost

Eighteen bytes an entry. A tool that ignores that field still shows UTC as local time.

## Tests

`test_a_zip_unpacks_whole_and_at_the_right_times`, in `crates/web/tests/test_downloads.py`.
