# PU12: a label with an accent was garbled through S3, and broke boto3's copy

**State:** fixed

A model found it. The gateway put UTF-8 into a header, which SDKs read as Latin-1. A label that `keel` saved is now sent by RFC 2047, as S3 sends it.

The first plan was to encode every label, and to decode what tools send. But rclone 1.75 sends UTF-8 and decodes nothing, so its own labels would no longer have come back. So what an S3 tool saved stays as it was sent.
The price is that rclone shows `keel`'s labels encoded, and `keel stat` shows the encoded form on a copy that boto3 made in parts.

Test: `test_a_label_with_an_accent_is_sent_as_s3_sends_it`.
