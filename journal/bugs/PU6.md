# PU6: a request with its bucket in the host name acted on another project

**State:** fixed

A model found it with the JavaScript SDK's defaults. The gateway took the key's first folder for the bucket. It now [refuses any host name that may have a bucket](../a-bucket-in-the-host-name.md), and so does a public one.

## Tests

`s3/tests/test_addresses.py`. Planted: `s3-ignores-the-host`.
