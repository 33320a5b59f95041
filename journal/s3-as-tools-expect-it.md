# S3 as tools expect it

**Decided:** the gateway mends what s3s gets wrong in front of s3s, `keel` saves an MD5 with each file, and the gateway prints rclone settings with 64 transfers.
**Status:** holds. **Code:** `s3/src/front/`, `s3/src/api/attributes.rs`, `client/src/etag.rs`.

A new user's tools showed the problems. `s3cmd mb` failed. `rclone check` said "2 hashes could not be checked" and then "2 matching files", having compared only sizes.
`curl -T -` got a 411. And rclone took a minute for 1,000 small files.

## rclone was waiting, and Keel was idle

A PUT from Boston takes about 140 ms, and rclone follows it with a HEAD, a fresh read of about 100 ms. Four at a time, that is 60 s for 1,000 files. So nothing in Keel
needed to be faster. All runs were on a busy machine, under `keel-lab up --site boston`:

| settings | up | down |
|---|---|---|
| rclone's defaults | 63 s | 25 s |
| 32 transfers, no HEAD | 6.5 s | 4.1 s |
| 64 transfers, no HEAD | 3.0 to 3.5 s | 2.3 to 2.4 s |

`--transfers` is no option of a remote, and an exported `RCLONE_TRANSFERS` would change the user's other remotes too. rclone's `global.transfers` applies whenever that one remote is
used. It also beats the environment, which spoilt our first baseline: "the defaults" took 4.2 s, because an earlier run had left its configuration file behind.

## The MD5

S3 tools compare MD5s, and Keel's own hash is of no use to them. The gateway could work one out when asked, but then a listing would read every file. So the writer saves it.
It cost about 0.55 s of processor time for 300 MB, which is more than all the rest of the client's work, at 0.4 s. At first a second thread read a plain file again, and a pipe was hashed in the upload's own task.
Either way no upload could pass about 550 MB/s. Now a thread hashes a copy of the bytes that the upload reads, whatever their source, and gives up when it is 256 MiB behind.
So the MD5 is always of the saved bytes, an upload waits for it for about half a second at most, and a very fast upload has none. The limit is over three times the widest
window, so that a burst on a slow link does not reach it. A multipart ETag could be hashed on many cores, but rclone cannot check a file against one.

## What s3s does not do

s3s 0.17 needs a newer compiler than ours, so we did not try it.

| s3s 0.14 | what we do | rejected |
|---|---|---|
| refuses the region `US`, after checking the signature | answer `AuthorizationHeaderMalformed` with a region, as S3 does, and s3cmd signs again | a second implementation of the signature, to check it and sign anew |
| needs a body's length | read up to 1 MiB ahead. Beyond that, give a length that it does not check. | spooling the whole body, which a stranger could make us do |
| makes errors with no message or id | complete the XML on its way out | |

A made-up length must not let a truncated body through. HTTP's own chunks show their end. For `aws-chunked`, only the trailer does, so a body with neither a length nor a trailer is still refused.
The made-up length is 0, and s3s checks the signature over it. So a URL that was presigned for an empty object took 3 MB, as a model's review showed. A length that is signed must now be sent.

## The parts' checksums

A version has 4,096 bytes of metadata, and 10,000 parts would need 40,000 or more. Keeping the upload's parts in the ring would need rules for their expiry and their splits. Reading
the parts again would read up to 1,000 of them for one request. So the digests go into whatever room the metadata has left, and are left out if they do not fit. With the aws command's
8 MiB parts and a CRC32, that covers objects of up to about 7 GiB.

## The comparison with the reference

We read the reference of each operation beside the code. Beyond the list that we set out with, it showed: no default CRC64NVME; no algorithm or type of checksum in listings; no checksum with a part's bytes;
400 and not 416 for a part beyond the last; no `Last-Modified` on a delete marker's 405; 405 and not 400 for a copy from a marker; 404 and not 412 for `If-Match: *` on a marker;
and `bucket-region` ignored in `ListBuckets`. We had no account with S3, so where the reference is silent we went by HTTP's rules and by what other servers report.

The model test failed to finish on our first run. It waits up to 120 s for every operation to have succeeded, and its clients did not know `GetObjectAttributes`, so it made a record thirteen times the usual size.
The model now has that operation. We let the checker finish that record: it took 22 minutes, and found nothing wrong.

## Names that XML cannot hold

boto3 reported 500 for a bulk delete of a key with a control character, after the key was gone. The gateway had answered 200, and repeated the key. botocore takes a 200 that it cannot parse for an error.
Beginning and completing an upload had the same fault. Refusing such a request would stop every tool that empties a bucket, and leaving the key out would break those that read it. So every reply percent-encodes such characters.
The exception is a listing without `encoding-type=url`, where that would be a name that no object has.
