"""Statuses, headers and corner cases, as S3's documentation gives them."""

import base64
import contextlib
import hashlib
import zlib
from datetime import timedelta
from xml.etree import ElementTree

import pytest

from harness import MIB, Bucket, fetch, noise, refused
from test_multipart import PARTS, Upload, crc32

ALL = ["ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"]


def encoded(digest):
    return base64.b64encode(digest).decode()


def test_the_attributes_of_an_object_and_of_its_parts(bucket):
    upload = Upload(bucket, ChecksumAlgorithm="CRC32").add(*PARTS)
    assert bucket.list_parts(**upload.which)["ChecksumType"] == "COMPOSITE"
    assert bucket.list_multipart_uploads()["Uploads"][0]["ChecksumAlgorithm"] == "CRC32"
    with refused("BadDigest"):
        upload.complete(ChecksumType="FULL_OBJECT")
    done = upload.complete()

    whole = bucket.get_object_attributes(Key="big", ObjectAttributes=ALL)
    assert (whole["ETag"], whole["ObjectSize"]) == (done["ETag"].strip('"'), sum(map(len, PARTS)))
    assert whole["Checksum"] == {"ChecksumCRC32": done["ChecksumCRC32"].removesuffix("-3"), "ChecksumType": "COMPOSITE"}
    parts = [{"PartNumber": n + 1, "Size": len(it), "ChecksumCRC32": encoded(crc32(it))} for n, it in enumerate(PARTS)]
    assert whole["ObjectParts"]["Parts"] == parts
    page = bucket.get_object_attributes(Key="big", ObjectAttributes=["ObjectParts"], PartNumberMarker=1, MaxParts=1)
    paging = dict(TotalPartsCount=3, PartNumberMarker=1, NextPartNumberMarker=2, MaxParts=1, IsTruncated=True)
    assert page["ObjectParts"] == paging | {"Parts": parts[1:2]} and "ETag" not in page

    last = bucket.get_object(Key="big", PartNumber=3, ChecksumMode="ENABLED")
    assert (last["Body"].read(), last["ChecksumCRC32"]) == (PARTS[2], parts[2]["ChecksumCRC32"])
    for number, code in [(4, "InvalidPartNumber"), (0, "InvalidArgument")]:
        with refused(code):
            bucket.get("big", PartNumber=number)


def test_an_object_that_came_with_no_checksum_gets_one(user, bucket):
    user.request("PUT", f"/{bucket.name}/a", body=b"123456789")
    found = bucket.get_object_attributes(Key="a", ObjectAttributes=ALL)
    expected = {"ChecksumCRC64NVME": encoded(bytes.fromhex("ae8b14860a799888")), "ChecksumType": "FULL_OBJECT"}
    assert found["Checksum"] == expected and "ObjectParts" not in found
    assert bucket.list_objects_v2()["Contents"][0]["ChecksumAlgorithm"] == ["CRC64NVME"]
    with refused("NoSuchKey"):
        bucket.get_object_attributes(Key="b", ObjectAttributes=ALL)


def test_a_new_buckets_name_obeys_s3s_rules_and_a_projects_need_not(user, client, bucket):
    for name in ["ab", "a_b", "a..b", "abc-", "10.0.0.1", "xn--abc", "sthree-a", "a-s3alias", "a.mrap", "A" * 9]:
        assert b"InvalidBucketName" in user.request("PUT", f"/{name}")[2], name
    project = Bucket(client, bucket.name.replace("-", "_"))
    user.run("keel", "project", "create", project.name)
    with refused("BucketAlreadyOwnedByYou"):
        project.create_bucket()
    project.put("a")


def test_buckets_can_be_listed_by_region(client, bucket):
    def listed(region):
        return [it["Name"] for it in client.list_buckets(Prefix=bucket.name, BucketRegion=region)["Buckets"]]

    assert (listed(bucket.head_bucket()["BucketRegion"]), listed("nowhere")) == ([bucket.name], [])


@pytest.mark.parametrize("by_id", [False, True])
@pytest.mark.parametrize("in_bulk", [False, True])
def test_a_delete_applies_only_if_every_condition_holds(bucket, by_id, in_bulk):
    bucket.versioning("Enabled")
    saved = bucket.put("a", b"old")
    time, which = bucket.head_object(Key="a")["LastModified"], {"Key": "a"}
    if by_id:
        which["VersionId"] = saved["VersionId"]
        bucket.put("a", b"newer")

    def delete(**conditions):
        if in_bulk:
            errors = bucket.delete_objects(Delete={"Objects": [which | conditions]}).get("Errors")
            return errors[0]["Code"] if errors else None
        try:
            bucket.delete_object(**which, **{"IfMatch" + name.removeprefix("ETag"): it for name, it in conditions.items()})
        except bucket.client.exceptions.ClientError as error:
            return error.response["Error"]["Code"]

    right = dict(ETag=saved["ETag"], Size=3, LastModifiedTime=time)
    for wrong in [dict(ETag='"00"'), dict(Size=5), dict(LastModifiedTime=time - timedelta(seconds=1))]:
        assert delete(**right | wrong) == "PreconditionFailed"
    assert bucket.get("a", VersionId=saved["VersionId"]) == b"old"
    assert delete(**right) is None
    assert [delete(**right), delete(Size=5)] == ["NoSuchKey", None]
    assert delete(ETag="*") == ("NoSuchKey" if by_id else "PreconditionFailed")
    assert bucket.keys() == ["a"] * by_id


def test_a_delete_marker_named_by_its_id(user, bucket):
    bucket.versioning("Enabled")
    marker = bucket.delete_object(Key="a")["VersionId"]
    status, headers, _ = user.request("HEAD", f"/{bucket.name}/a?versionId={marker}")
    assert (status, headers["Allow"], headers["x-amz-delete-marker"]) == (405, "DELETE", "true") and headers["Last-Modified"]
    with refused("InvalidRequest"):
        bucket.copy_object(Key="b", CopySource=dict(Bucket=bucket.name, Key="a", VersionId=marker))


def test_not_modified_has_the_headers_that_a_cache_needs(user, bucket):
    etag = bucket.put("a", b"x", CacheControl="max-age=9")["ETag"]
    status, headers, body = user.request("GET", f"/{bucket.name}/a", {"If-None-Match": etag})
    assert (status, headers["ETag"], headers["Cache-Control"], body) == (304, etag, "max-age=9", b"")


def test_every_response_has_its_own_id_and_every_error_a_message(user, bucket):
    path = f"/{bucket.name}"
    errors = [
        user.request("GET", f"{path}/a%26b"),
        user.request("GET", f"{path}/{'k' * 1025}"),
        user.request("GET", f"/{'b' * 64}"),
        user.request("GET", f"{path}?policy"),
        user.request("PATCH", f"{path}/a"),
        user.request("POST", f"{path}?delete", body=b"<Not"),
        user.request("POST", f"{path}?delete"),
        type(user)(user.environment | {"AWS_SECRET_ACCESS_KEY": "wrong"}).request("GET", path),
    ]
    for _, headers, body in errors:
        error = ElementTree.fromstring(body)
        assert error.findtext("Message") and error.findtext("Resource"), body
        assert error.findtext("RequestId") == headers["x-amz-request-id"]
    ids = [headers["x-amz-request-id"] for _, headers, _ in [*errors, user.request("GET", path)]]
    assert all(ids) and len(set(ids)) == len(ids)


def test_a_body_of_unknown_length(user, bucket):
    def put(body, headers={}, payload="UNSIGNED-PAYLOAD"):
        # An iterator has no length, so it is sent with `Transfer-Encoding: chunked`.
        return user.request("PUT", f"/{bucket.name}/a", headers, iter([body[:2], body[2:]]), payload)[2]

    short, long = b"short", noise(3 * MIB)
    for body, payload in [(short, hashlib.sha256(short).hexdigest()), (long, "UNSIGNED-PAYLOAD")]:
        assert (put(body, payload=payload), bucket.get("a")) == (b"", body)
    assert b"XAmzContentSHA256Mismatch" in put(b"wrong", payload=hashlib.sha256(short).hexdigest())

    chunked = ({"x-amz-trailer": "x-amz-checksum-crc32"}, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
    assert b"BadDigest" in put(b"2\r\nab\r\n", *chunked)
    assert bucket.get("a") == long
    trailer = b"0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % base64.b64encode(zlib.crc32(b"ab").to_bytes(4))
    assert (put(b"2\r\nab\r\n" + trailer, *chunked), bucket.get("a")) == (b"", b"ab")


def test_a_body_of_unknown_length_that_is_cut_off_is_not_saved(user, bucket):
    def cut_off():
        yield noise(2 * MIB)
        raise EOFError

    with pytest.raises(EOFError):
        user.request("PUT", f"/{bucket.name}/a", body=cut_off())
    bucket.put("b", noise(2 * MIB))
    assert bucket.keys() == ["b"]


def test_a_presigned_length_also_binds_a_body_of_unknown_length(client, bucket):
    url = client.generate_presigned_url("put_object", dict(Bucket=bucket.name, Key="a", ContentLength=0))
    with contextlib.suppress(ConnectionError):
        assert fetch("PUT", url, body=iter([noise(2 * MIB)]))[0] == 403
    assert bucket.keys() == []
    assert fetch("PUT", url, body=b"")[0] == 200


def test_a_bucket_that_was_removed_elsewhere_has_no_versioning(user, bucket):
    """The demo's user is an administrator, whom a ring shows the ledger of any project."""
    bucket.get_bucket_versioning()
    user.run("keel", "project", "rm", bucket.name)
    with refused("NoSuchBucket"):
        bucket.get_bucket_versioning()
