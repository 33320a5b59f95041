"""Conditional writes, and writes that are sent twice."""

import pytest

from harness import Bucket, count, gateway, refused


def test_conditional_writes(bucket):
    with refused("NoSuchKey"):
        bucket.put("a", b"0", IfMatch='"any"')
    first = bucket.put("a", b"1", IfNoneMatch="*")["ETag"]
    with refused("PreconditionFailed"):
        bucket.put("a", b"1", IfNoneMatch="*")
    second = bucket.put("a", b"2", IfMatch=first)["ETag"]
    with refused("PreconditionFailed"):
        bucket.put("a", b"3", IfMatch=first)
    with refused("PreconditionFailed"):
        bucket.delete_object(Key="a", IfMatch=first)
    assert bucket.get("a") == b"2"
    bucket.delete_object(Key="a", IfMatch=second)
    bucket.put("a", b"4", IfNoneMatch="*")


def test_a_counter_loses_no_increment(bucket):
    assert count(bucket, to=24, writers=6) == 24


@pytest.mark.parametrize("write", ["put", "if-none-match", "if-match", "delete", "copy"])
def test_a_retry_of_a_write_that_succeeded_gets_that_success(user, bucket, write):
    """boto3 is made to take the first reply for lost, and someone else writes before it tries again."""
    bucket.versioning("Enabled")
    etag = bucket.put("a", b"before")["ETag"]
    if write == "if-none-match":
        bucket.delete_object(Key="a")
    replies = []

    def lose_the_first_reply(response, **_):
        replies.append(response[0])
        if len(replies) == 1:
            bucket.put("a", b"someone else's")
            return 0

    retrying = Bucket(user.boto(), bucket.name)
    retrying.client.meta.events.register_first("needs-retry.s3", lose_the_first_reply)
    {
        "put": lambda: retrying.put("a", b"mine"),
        "if-none-match": lambda: retrying.put("a", b"mine", IfNoneMatch="*"),
        "if-match": lambda: retrying.put("a", b"mine", IfMatch=etag),
        "delete": lambda: retrying.delete_object(Key="a", IfMatch=etag),
        "copy": lambda: retrying.copy_object(
            Key="a", CopySource=f"{bucket.name}/a", CopySourceIfMatch=etag, MetadataDirective="REPLACE"
        ),
    }[write]()
    first, second = [(reply.status_code, reply.headers["x-amz-version-id"]) for reply in replies]
    assert first == second
    assert bucket.get("a") == b"someone else's"


def test_another_gateway_knows_a_retry_too(user, bucket):
    def put(user, call, attempt):
        headers = {"If-None-Match": "*", "amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={attempt}"}
        return user.request("PUT", f"/{bucket.name}/lock", headers, b"the same bytes")[0]

    assert put(user, "mine", 1) == 200
    with gateway(user) as (other,):
        assert put(other, "mine", 2) == 200
        assert put(other, "a rival's", 2) == 412


def test_a_first_attempt_that_its_retry_overtook_applies_no_second_time(user, bucket):
    def put(user, condition, call, attempt):
        headers = condition | {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={attempt}"}
        return user.request("PUT", f"/{bucket.name}/lock", headers, b"mine")[0]

    with gateway(user) as (other,):
        # In each case, the condition holds again by the time that the first attempt arrives.
        assert put(other, {"If-None-Match": "*"}, "take", 2) == 200
        assert user.request("DELETE", f"/{bucket.name}/lock")[0] == 204
        assert put(user, {"If-None-Match": "*"}, "take", 1) == 200
        assert user.request("GET", f"/{bucket.name}/lock")[0] == 404

        assert user.request("PUT", f"/{bucket.name}/lock", body=b"theirs")[0] == 200
        assert put(other, {"If-Match": "*"}, "replace", 2) == 200
        assert user.request("PUT", f"/{bucket.name}/lock", body=b"newer")[0] == 200
        assert put(user, {"If-Match": "*"}, "replace", 1) == 200
        assert user.request("GET", f"/{bucket.name}/lock")[2] == b"newer"
