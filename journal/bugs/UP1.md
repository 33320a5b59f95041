# UP1: status advised erasing what a secondary still served

**State:** fixed

## How it showed

A model removed one pack from every primary. Status said that no server had the bytes, while `keel cat` read them from a cache.

## Cause

Members asked the caches only after a recovery, and never counted their silence.

## Fix

A pass asks the secondaries too, and bytes are lost only if those deny them as well. See [lost bytes](../lost-bytes.md).

## Tests

`lost_bytes::the_members_fetch_from_a_cache_what_they_have_all_lost_and_a_silent_cache_may_have_it`, in the simulator.
