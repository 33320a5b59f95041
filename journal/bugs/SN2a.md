# SN2a: some versions that S3 has undeleted are kept for too long

**State:** open

It is what the fix of [SN2](SN2.md) left, by reading: a version that was undeleted under an earlier release, or past a snapshot's null version.

**Tests.** None, since nobody has reproduced it.
