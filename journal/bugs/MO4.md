# MO4: a paused member stores bytes that were erased before it woke

**State:** open. It is what is left of [CU2](CU2.md).

## How it showed

A model stopped a member with SIGSTOP, saved and erased files of 1 kB and 200 kB, and let it go on. Both were then in its packs.

## Cause

The proposals and pushes left their senders before the erasure, and waited in the member's sockets. It handles them in order, and the erasure comes last.

## Why it is not fixed

The member could drop all that is older than some seconds, and fetch it again. But proposals lag by up to 5 s in an overload, which fetching makes worse, and a shorter pause would still show the bug. It then holds what a member that was never paused holds too, and collects it in the same way.

## Tests

`audit/bugs/MO4.sh` is expected to fail.
