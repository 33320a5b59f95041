# CI2: ten tests failed on a machine whose disk was over 85% full

**State:** fixed

## How it showed

CI refused a commit whose parent had just passed the same check on the same machine. Ten tests each gave up after 120 s, waiting until all was well, though every ring was voting.

## Cause

`keel status` rightly exits with 8, and the site rightly withholds *All is well*, if a server's disk is over 85% full. The tests' servers are on the machine's own disk, and old builds had filled that. Other tests already passed `--full 100`.

The first guess was [FS13](FS13.md)'s new rule for slow disks. But the tests failed minutes apart, and each for its whole timeout. A model then put `TMPDIR` on a disk that was 91% full, and the same ten failed in the same way.

## Fix

The Rust tests that go by the exit code share the words `status --full 100`. That includes one in `orders.rs`, which demands a failure, and so could have passed for the wrong reason. The site has no such flag, so its one test has its cluster in `/dev/shm`.

## Cost

None. No timing, workload or seed changed.

## Tests

The whole check, with `TMPDIR` on a disk that is 91% full.
