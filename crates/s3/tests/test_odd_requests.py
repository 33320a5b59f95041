"""Requests that ordinary clients send, and that the parser of S3's requests would refuse."""

import contextlib
import http.client
from urllib.parse import urlsplit

import pytest
from harness import MIB, Bucket, fetch, noise, refused

NAMED = 'attachment; filename="größe.csv"'


def as_sent(text):
    """Python reads a header's bytes as Latin-1."""
    return text.encode("latin-1").decode()


def test_an_accent_in_a_header_is_kept(either_user, bucket):
    """Over HTTPS the body is aws-chunked, with its checksum in a trailer."""
    bucket, body = Bucket(either_user.boto(), bucket.name), noise(2 * MIB)
    bucket.put("put", body, ContentDisposition=NAMED, Metadata={"odd": "=?x?="})
    source = {"CopySource": f"{bucket.name}/put"}
    bucket.copy_object(Key="copied", **source)
    bucket.copy_object(Key="relabelled", **source, MetadataDirective="REPLACE", ContentDisposition=NAMED)
    upload = {"Key": "joined"}
    upload["UploadId"] = bucket.create_multipart_upload(**upload, ContentDisposition=NAMED)["UploadId"]
    part = {"PartNumber": 1, "ETag": bucket.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
    bucket.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    for key in ["put", "copied", "relabelled", "joined"]:
        found = bucket.get_object(Key=key)
        assert (as_sent(found["ContentDisposition"]), found["Body"].read()) == (NAMED, body)
    assert bucket.head_object(Key="put")["Metadata"] == {"odd": "=?x?="}


def test_such_a_request_is_checked_like_any_other(user, bucket):
    odd, path = {"Expires": "0"}, f"/{bucket.name}/a"
    assert user.request("PUT", path, odd, b"sent", payload="0" * 64)[0] == 400
    assert user.request("PUT", path + "?tagging=", odd, b"sent")[0] == 501
    assert user.request("DELETE", path, {"Range": "bytes=0-1,3-4"})[0] == 501
    assert fetch("PUT", user.url + path, user.sign("PUT", path, odd) | {"Expires": "-1"}, b"sent")[0] == 403
    with refused("BadDigest"):
        bucket.put("a", b"sent", ContentDisposition=NAMED, ChecksumCRC32="AAAAAA==")
    assert bucket.keys() == []
    assert user.request("PUT", path, odd, b"a\rb")[0] == 200
    assert user.request("PUT", path, odd | {"If-None-Match": "*"}, b"other")[0] == 412
    _, headers, body = user.request("GET", path, {"Range": "bytes=0-0,2-2"})
    assert (headers["Expires"], body) == ("0", b"a\rb")


def test_a_link_can_name_the_download_with_an_accent(client, bucket):
    bucket.put("a b", b"body")
    asked = {"Bucket": bucket.name, "Key": "a b", "ResponseContentDisposition": NAMED}
    status, headers, body = fetch("GET", client.generate_presigned_url("get_object", asked))
    assert (status, as_sent(headers["Content-Disposition"]), body) == (200, NAMED, b"body")


@pytest.mark.parametrize("size", [10, 3 * MIB])
def test_a_download_resumes_only_if_the_object_is_the_same(client, bucket, size):
    old, new = noise(size), noise(size, seed=1)
    etag = bucket.put("a", old)["ETag"]
    url = client.generate_presigned_url("get_object", {"Bucket": bucket.name, "Key": "a"})

    def resume(since):
        status, _, body = fetch("GET", url, {"Range": "bytes=4-", "If-Range": since})
        return status, body

    assert resume(etag) == (206, old[4:])
    assert resume("W/" + etag) == (200, old)
    date = fetch("GET", url)[1]["Last-Modified"]
    bucket.put("a", new)
    assert resume(etag) == resume(date) == (200, new)
    assert fetch("GET", url, {"Range": "bytes=0-1, 3-4"})[::2] == (200, new)


def test_a_listing_has_the_time_that_the_object_has(bucket):
    bucket.put("a")
    listed = [bucket.list_objects()["Contents"][0], bucket.list_objects_v2()["Contents"][0]]
    assert {it["LastModified"] for it in listed} == {bucket.head_object(Key="a")["LastModified"]}


def test_a_copy_outlasts_a_client_that_does_not_wait(user, client, bucket):
    other = Bucket(client, bucket.name + "-2")
    other.create_bucket()
    bucket.put("a", noise(20 * MIB))
    path = f"/{other.name}/a"
    with contextlib.closing(http.client.HTTPConnection(urlsplit(user.url).netloc)) as connection:
        connection.request("PUT", path, None, user.sign("PUT", path, {"x-amz-copy-source": f"{bucket.name}/a"}))
        # The gateway takes the copy up while it serves this.
        bucket.head_object(Key="a")
    client.get_waiter("object_exists").wait(Bucket=other.name, Key="a", WaiterConfig={"Delay": 1, "MaxAttempts": 60})
    assert other.get("a") == noise(20 * MIB)
