"""Buckets and single objects, through boto3."""

import base64
import hashlib
import secrets
import hmac
import zlib
from datetime import timedelta

import pytest

from harness import MIB, Bucket, User, fetch, gateway, noise, refused


def md5(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


def test_a_buckets_location_is_its_home_site(user, client):
    sites = {it["BucketRegion"] for it in client.list_buckets()["Buckets"] if it["Name"] == "demo"}
    name, (home,) = "test-" + secrets.token_hex(6), {"tokyo", "boston"} - sites if "boston" in sites else {"boston"}
    bucket = Bucket(client, name)
    bucket.create_bucket(CreateBucketConfiguration={"LocationConstraint": home})
    assert bucket.get_bucket_location()["LocationConstraint"] == bucket.head_bucket()["BucketRegion"] == home
    # Some tools sign for the location that they are told.
    Bucket(User(user.environment | {"AWS_REGION": home}).boto(), name).put("a")


def test_buckets_are_projects(user, client, bucket):
    assert bucket.name in [it["Name"] for it in client.list_buckets()["Buckets"]]
    assert bucket.name in user.run("keel", "project", "ls").decode()
    bucket.head_bucket()
    with refused("BucketAlreadyOwnedByYou"):
        bucket.create_bucket()
    with refused("InvalidBucketName"):
        client.create_bucket(Bucket="Capitals")
    with refused("NoSuchBucket"):
        client.put_object(Bucket="nowhere", Key="a")
    with refused("404"):
        client.head_bucket(Bucket="nowhere")


def test_a_bucket_that_is_deleted_or_made_anew_is_so_at_every_gateway(user, bucket):
    with gateway(user) as (other,):
        afar = Bucket(other.boto(), bucket.name)
        afar.put("a")
        with refused("BucketNotEmpty"):
            bucket.delete_bucket()
        bucket.delete_object(Key="a")
        bucket.delete_bucket()
        bucket.create_bucket()
        afar.put("b")
        assert bucket.keys() == ["b"]
        bucket.delete_object(Key="b")
        bucket.delete_bucket()
        with refused("NoSuchBucket"):
            afar.keys()


@pytest.mark.parametrize("size", [0, 5, 64 * 1024 + 1, MIB, 3 * MIB + 7])
def test_an_object_comes_back_whole_and_in_ranges(either_user, bucket, size):
    bucket, body = Bucket(either_user.boto(), bucket.name), noise(size)
    assert bucket.put("a", body)["ETag"] == md5(body)
    head = bucket.head_object(Key="a")
    assert (head["ContentLength"], head["ETag"]) == (size, md5(body))
    assert "ContentEncoding" not in head and "VersionId" not in head
    assert bucket.get("a") == body
    if size:
        assert bucket.get("a", Range="bytes=1-3") == body[1:4]
        assert bucket.get("a", Range="bytes=2-") == body[2:]
        assert bucket.get("a", Range="bytes=-3") == body[-3:]
        assert bucket.get("a", Range=f"bytes={size - 1}-{size + 99}") == body[-1:]
        head = bucket.head_object(Key="a", Range="bytes=1-3")
        assert (head["ResponseMetadata"]["HTTPStatusCode"], head["ContentRange"]) == (206, f"bytes 1-3/{size}")
    with refused("InvalidRange"):
        bucket.get("a", Range=f"bytes={size}-")


def test_metadata_is_kept_and_can_be_overridden(bucket):
    described = dict(ContentType="text/csv", CacheControl="no-cache", ContentEncoding="gzip", Metadata={"run": "7"})
    bucket.put("a", b"x", **described)
    assert described.items() <= bucket.head_object(Key="a").items()
    assert bucket.get_object(Key="a", ResponseContentType="a/b")["ContentType"] == "a/b"
    with refused("MetadataTooLarge"):
        bucket.put("a", Metadata={"big": "x" * 2048})


def test_keel_and_s3_see_the_same_files(user, bucket):
    user.run("keel", "cp", "-", f"keel://{bucket.name}/from-keel", input=b"one")
    bucket.put("from-s3", b"two")
    assert user.run("keel", "cat", f"keel://{bucket.name}/from-s3") == b"two"
    assert bucket.get("from-keel") == b"one"
    assert bucket.head_object(Key="from-keel")["ETag"] == md5(b"one")
    bucket.put("from-keel", b"three", IfMatch=md5(b"one"))
    # The demo saves this file through the library, with no MD5.
    user.run("keel", "cp", "keel://demo/hello.txt", f"keel://{bucket.name}/without-md5")
    etag = bucket.head_object(Key="without-md5")["ETag"]
    assert etag.endswith('-1"'), "it must not pass for an MD5"
    bucket.put("without-md5", b"three", IfMatch=etag)


def test_deleting(bucket):
    for key in "abc":
        bucket.put(key)
    bucket.delete_object(Key="a")
    bucket.delete_object(Key="never-there")
    with refused("NoSuchKey"):
        bucket.get("a")
    done = bucket.delete_objects(Delete={"Objects": [{"Key": "b"}, {"Key": "z"}, {"Key": "c", "ETag": md5(b"no")}]})
    assert [it["Key"] for it in done["Deleted"]] == ["b", "z"]
    assert [(it["Key"], it["Code"]) for it in done["Errors"]] == [("c", "PreconditionFailed")]
    assert bucket.keys() == ["c"]


@pytest.mark.parametrize("size", [3, 2 * MIB])
def test_copying(client, bucket, size):
    body, source = noise(size), f"{bucket.name}/a b+%"
    bucket.put("a b+%", body, Metadata={"run": "7"})
    assert bucket.copy_object(Key="b", CopySource=source)["CopyObjectResult"]["ETag"] == md5(body)
    assert (bucket.get("b"), bucket.head_object(Key="b")["Metadata"]) == (body, {"run": "7"})
    client.copy_object(Bucket="demo", Key=bucket.name, CopySource=source, ChecksumAlgorithm="SHA256")
    assert Bucket(client, "demo").get(bucket.name) == body

    with refused("InvalidRequest"):
        bucket.copy_object(Key="a b+%", CopySource=source)
    bucket.copy_object(Key="a b+%", CopySource=source, MetadataDirective="REPLACE", Metadata={"run": "8"})
    assert bucket.head_object(Key="a b+%")["Metadata"] == {"run": "8"}
    with refused("PreconditionFailed"):
        bucket.copy_object(Key="c", CopySource=source, CopySourceIfMatch=md5(b"other"))
    with refused("PreconditionFailed"):
        bucket.copy_object(Key="b", CopySource=source, IfNoneMatch="*")
    with refused("NoSuchKey"):
        bucket.copy_object(Key="c", CopySource=f"{bucket.name}/missing")


def test_conditional_reads(bucket):
    etag = bucket.put("a", b"x")["ETag"]
    written, second = bucket.head_object(Key="a")["LastModified"], timedelta(seconds=1)
    assert bucket.get("a", IfMatch=f'"other", {etag}', IfUnmodifiedSince=written - second) == b"x"
    assert bucket.get("a", IfModifiedSince=written - second) == b"x"
    for code, condition in [
        ("PreconditionFailed", dict(IfMatch='"other"')),
        ("PreconditionFailed", dict(IfUnmodifiedSince=written - second)),
        ("304", dict(IfNoneMatch=f'"other", {etag}')),
        ("304", dict(IfModifiedSince=written)),
    ]:
        with refused(code):
            bucket.get("a", **condition)


# The check values of the CRC catalogue, and hashlib's.
CHECKSUMS = {
    "CRC32": bytes.fromhex("cbf43926"),
    "CRC32C": bytes.fromhex("e3069283"),
    "CRC64NVME": bytes.fromhex("ae8b14860a799888"),
    "SHA1": hashlib.sha1(b"123456789").digest(),
    "SHA256": hashlib.sha256(b"123456789").digest(),
}


@pytest.mark.parametrize("algorithm", CHECKSUMS)
def test_checksums_are_checked_and_kept(bucket, algorithm):
    checksum = {f"Checksum{algorithm}": base64.b64encode(CHECKSUMS[algorithm]).decode()}
    with refused("BadDigest"):
        bucket.put("a", b"12345678!", **checksum)
    assert bucket.keys() == []
    bucket.put("a", b"123456789", **checksum)
    assert checksum.items() <= bucket.head_object(Key="a", ChecksumMode="ENABLED").items()
    assert not checksum.keys() & bucket.get_object(Key="a", Range="bytes=0-1").keys()


def test_a_body_that_is_not_what_was_promised_is_not_saved(user, bucket):
    def put(body, headers, payload="UNSIGNED-PAYLOAD"):
        return user.request("PUT", f"/{bucket.name}/a", headers, body, payload)[2]

    assert b"BadDigest" in put(b"x", {"Content-MD5": base64.b64encode(bytes(16)).decode()})
    assert b"InvalidDigest" in put(b"x", {"Content-MD5": "short"})
    assert b"XAmzContentSHA256Mismatch" in put(noise(2 * MIB), {}, hashlib.sha256(b"y").hexdigest())

    chunked = {"x-amz-decoded-content-length": "4", "x-amz-trailer": "x-amz-checksum-crc32"}
    trailer = b"0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % base64.b64encode(zlib.crc32(b"abcd").to_bytes(4))
    streaming = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
    assert b"IncompleteBody" in put(b"2\r\nab\r\n", chunked, streaming)
    assert b"BadDigest" in put(b"4\r\nabcd\r\n0\r\n\r\n", chunked, streaming)
    assert b"BadDigest" in put(b"4\r\nabce\r\n" + trailer, chunked, streaming)
    assert bucket.keys() == []
    assert put(b"2\r\nab\r\n2\r\ncd\r\n" + trailer, chunked, streaming) == b""
    assert bucket.get("a") == b"abcd"


@pytest.mark.parametrize("has_trailer", [False, True], ids=["as restic sends them", "as Java does"])
def test_signed_chunks(user, bucket, has_trailer):
    headers = {"x-amz-decoded-content-length": "4"} | ({"x-amz-trailer": "x-amz-checksum-crc32"} if has_trailer else {})
    payload = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" + "-TRAILER" * has_trailer
    headers = user.sign("PUT", f"/{bucket.name}/a", headers, payload)
    date, chain = headers["X-Amz-Date"], [headers["Authorization"][-64:]]

    def sign(kind, *signed):
        scope, key = f"{date[:8]}/keel/s3/aws4_request", b"AWS4" + user.key[1].encode()
        hashes = [hashlib.sha256(it.encode()).hexdigest() for it in signed]
        for step in [*scope.split("/"), "\n".join([f"AWS4-HMAC-SHA256-{kind}", date, scope, chain[-1], *hashes])]:
            key = hmac.digest(key, step.encode(), "sha256")
        chain.append(key.hex())
        return key.hex()

    body = "".join(f"{len(it):x};chunk-signature={sign('PAYLOAD', '', it)}\r\n{it}\r\n" for it in ["wx", "yz", ""])
    if has_trailer:
        trailer = "x-amz-checksum-crc32:" + base64.b64encode(zlib.crc32(b"wxyz").to_bytes(4)).decode()
        signature = sign("TRAILER", trailer + "\n")
        body = f"{body[:-2]}{trailer}\r\nx-amz-trailer-signature:{signature}\r\n\r\n"
    url = f"{user.url}/{bucket.name}/a"
    assert b"SignatureDoesNotMatch" in fetch("PUT", url, headers, body.replace("yz", "YZ"))[2]
    assert fetch("PUT", url, headers, body)[::2] == (200, b"")
    assert bucket.get("a") == b"wxyz"


def test_a_presigned_url_is_valid_for_seven_days_at_most(client, bucket):
    def status(seconds):
        return fetch("PUT", client.generate_presigned_url("put_object", {"Bucket": bucket.name, "Key": "a"}, seconds), body=b"")[0]

    assert [status(7 * 86400), status(7 * 86400 + 1), status(3650 * 86400)] == [200, 400, 400]


def test_presigned_urls(client, bucket):
    def url(operation, expires=600):
        return client.generate_presigned_url(operation, {"Bucket": bucket.name, "Key": "a b"}, expires)

    assert fetch("PUT", url("put_object"), body=b"x")[0] == 200
    assert fetch("GET", url("get_object"))[::2] == (200, b"x")
    assert fetch("GET", url("get_object").replace("a%20b", "other"))[0] == 403
    assert fetch("DELETE", url("get_object"))[0] == 403


def test_what_is_not_supported_says_so(user, bucket):
    for wish in [
        dict(ServerSideEncryption="AES256"),
        dict(ACL="public-read"),
        dict(Tagging="a=b"),
        dict(StorageClass="GLACIER"),
        dict(ObjectLockLegalHoldStatus="ON"),
        dict(WriteOffsetBytes=0),
        dict(ExpectedBucketOwner="123456789012"),
    ]:
        with refused("NotImplemented"):
            bucket.put("a", **wish)
    assert user.request("PUT", f"/{bucket.name}/a", {"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"})[0] == 501
    assert bucket.keys() == []
    with refused("NotImplemented"):
        bucket.abort_multipart_upload(Key="a", UploadId="1", IfMatchInitiatedTime="2000-01-01")
    with refused("NotImplemented"):
        bucket.get_bucket_policy()


def test_a_stale_gateway_never_goes_back_even_after_a_restart(user, bucket):
    for body in [b"one", b"two"]:
        bucket.put("a", body)
        with gateway(user, "--max-stale", "1h") as (lax,):
            lax = Bucket(lax.boto(), bucket.name)
            assert lax.get("a") == body
            lax.put("b", body)
            assert lax.get("b") == body


def test_a_connection_that_was_denied_its_100_continue_is_not_used_again(user, bucket):
    """The aws command would hang on its next request."""
    status, headers, _ = user.request("PUT", f"/{bucket.name}/empty", {"Expect": "100-continue"}, b"")
    assert (status, headers["Connection"]) == (200, "close")


def test_one_chunk_of_a_body_cannot_fill_the_gateways_memory(user, bucket):
    size = 64 * MIB + 1
    headers = {"x-amz-decoded-content-length": str(2 * size), "x-amz-trailer": "x-amz-checksum-crc32"}
    start = b"%x\r\n" % (2 * size)
    body = start + bytes(size - len(start))
    assert b"EntityTooLarge" in user.request("PUT", f"/{bucket.name}/a", headers, body, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")[2]
