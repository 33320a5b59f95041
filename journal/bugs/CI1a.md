# CI1a: while a bucket is being created, its owner gets `AccessDenied`

**State:** open

It showed in the record of [CI1](CI1.md), while another request was still creating the bucket.

**Tests.** `audit/bugs/CI1a.py`, which is expected to fail.
