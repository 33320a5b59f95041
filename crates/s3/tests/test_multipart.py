"""Multipart uploads."""

import base64
import hashlib
import zlib

from harness import MIB, Bucket, gateway, noise, refused

PARTS = [noise(5 * MIB, 1), noise(5 * MIB + 3, 2), b"tail"]


class Upload:
    def __init__(self, bucket, key="big", **more):
        self.bucket, self.parts = bucket, []
        self.which = dict(Key=key, UploadId=bucket.create_multipart_upload(Key=key, **more)["UploadId"])

    def add(self, *bodies):
        for body in bodies:
            self.note(self.bucket.upload_part(PartNumber=len(self.parts) + 1, Body=body, **self.which))
        return self

    def copy(self, **source):
        self.note(self.bucket.upload_part_copy(PartNumber=len(self.parts) + 1, **source, **self.which)["CopyPartResult"])

    def note(self, reply):
        self.parts.append({"PartNumber": len(self.parts) + 1, "ETag": reply["ETag"]})

    def complete(self, parts=None, **more):
        return self.bucket.complete_multipart_upload(MultipartUpload={"Parts": parts or self.parts}, **self.which, **more)


def etag(parts):
    return '"%s-%d"' % (hashlib.md5(b"".join(hashlib.md5(part).digest() for part in parts)).hexdigest(), len(parts))


def crc32(body):
    return zlib.crc32(body).to_bytes(4)


def test_an_upload_outlives_its_gateway_and_completes_once(user, bucket):
    bucket.versioning("Enabled")
    with gateway(user) as (doomed,):
        upload = Upload(Bucket(doomed.boto(), bucket.name), Metadata={"run": "7"}, ChecksumAlgorithm="CRC32").add(*PARTS[:2])
    upload.bucket = bucket
    upload.add(PARTS[2])
    assert bucket.keys() == []
    listed = [it["Size"] for page in bucket.pages("list_parts", 2, **upload.which) for it in page["Parts"]]
    assert listed == [len(part) for part in PARTS]

    done = upload.complete(IfNoneMatch="*")
    assert done["ETag"] == etag(PARTS)
    assert done["ChecksumCRC32"] == base64.b64encode(crc32(b"".join(map(crc32, PARTS)))).decode() + "-3"
    assert upload.complete(IfNoneMatch="*")["VersionId"] == done["VersionId"]
    assert bucket.get("big") == b"".join(PARTS)
    second = bucket.get_object(Key="big", PartNumber=2)
    assert (second["Body"].read(), second["PartsCount"], second["Metadata"]) == (PARTS[1], 3, {"run": "7"})
    assert "Uploads" not in bucket.list_multipart_uploads()


def test_a_crc_of_the_whole_object(bucket):
    upload = Upload(bucket, ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT").add(*PARTS[1:])
    with refused("BadDigest"):
        upload.complete(ChecksumCRC32="AAAAAA==")
    upload.complete(ChecksumCRC32=base64.b64encode(crc32(b"".join(PARTS[1:]))).decode())
    assert bucket.get("big", ChecksumMode="ENABLED") == b"".join(PARTS[1:])


def test_parts_can_be_copied_from_ranges_and_from_other_buckets(client, bucket):
    body = noise(7 * MIB)
    bucket.put("source", body)
    client.put_object(Bucket="demo", Key=bucket.name, Body=b"from afar")
    upload, source = Upload(bucket), f"{bucket.name}/source"
    upload.copy(CopySource=source, CopySourceRange=f"bytes=12345-{6 * MIB}")
    upload.copy(CopySource=source)
    upload.copy(CopySource=f"demo/{bucket.name}", CopySourceRange="bytes=5-8")
    with refused("InvalidRange"):
        upload.copy(CopySource=source, CopySourceRange=f"bytes=0-{7 * MIB}")
    parts = [body[12345 : 6 * MIB + 1], body, b"afar"]
    assert upload.complete()["ETag"] == etag(parts)
    assert bucket.get("big") == b"".join(parts)


def test_bad_completions_change_nothing(bucket):
    bucket.put("big", b"there already")
    upload = Upload(bucket).add(b"small", b"parts")
    first, second = upload.parts
    for code, parts, more in [
        ("EntityTooSmall", [first, second], {}),
        ("InvalidPartOrder", [second, first], {}),
        ("InvalidPart", [first | {"PartNumber": 3}], {}),
        ("InvalidPart", [first | {"ETag": second["ETag"]}], {}),
        ("PreconditionFailed", [first], dict(IfNoneMatch="*")),
    ]:
        with refused(code):
            upload.complete(parts, **more)
    bucket.abort_multipart_upload(**upload.which)
    for late in [upload.complete, lambda: upload.add(b"late"), lambda: bucket.abort_multipart_upload(**upload.which)]:
        with refused("NoSuchUpload"):
            late()
    assert bucket.get("big") == b"there already"


def test_unfinished_uploads_are_listed_by_key(bucket):
    begun = sorted(tuple(Upload(bucket, key).which.values()) for key in ["b", "a/1", "b", "a/2"])
    pages = bucket.pages("list_multipart_uploads", 1)
    assert [(it["Key"], it["UploadId"]) for page in pages for it in page["Uploads"]] == begun
    folded = bucket.list_multipart_uploads(Delimiter="/")
    assert (folded["CommonPrefixes"], len(folded["Uploads"])) == ([{"Prefix": "a/"}], 2)
