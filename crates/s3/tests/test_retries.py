"""A call applies once, however its attempts arrive."""

import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from harness import Bucket, gateway, refused
from test_multipart import Upload
from test_versioning import ids


@pytest.fixture(scope="module")
def other(user):
    with gateway(user) as (other,):
        yield other


def attempt(user, number, method, path, body=None, **headers):
    """The status, and the version id. All attempts on one path are of one call."""
    call = {"amz-sdk-invocation-id": "one call", "amz-sdk-request": f"attempt={number}"}
    status, reply, _ = user.request(method, path, call | {name.replace("_", "-"): it for name, it in headers.items()}, body)
    return status, reply["x-amz-version-id"]


def at_once(*calls):
    """What each call returned, or its error's code."""
    start = threading.Barrier(len(calls))

    def run(call):
        start.wait()
        try:
            return call()
        except ClientError as error:
            return error.response["Error"]["Code"]

    with ThreadPoolExecutor(len(calls)) as pool:
        return list(pool.map(run, calls))


def test_the_retry_of_a_delete_that_found_nothing_spares_a_later_save(user, bucket):
    assert attempt(user, 1, "DELETE", f"/{bucket.name}/lock")[0] == 204
    bucket.put("lock", b"mine")
    assert attempt(user, 2, "DELETE", f"/{bucket.name}/lock")[0] == 204
    assert bucket.get("lock") == b"mine"


@pytest.mark.parametrize("exists", [True, False])
def test_the_retry_of_deleting_the_null_version_spares_a_later_one(user, other, bucket, exists):
    bucket.versioning("Suspended")
    if exists:
        bucket.put("a", b"old")
    assert attempt(user, 1, "DELETE", f"/{bucket.name}/a?versionId=null")[0] == 204
    bucket.put("a", b"new")
    assert attempt(other, 2, "DELETE", f"/{bucket.name}/a?versionId=null")[0] == 204
    assert bucket.get("a") == b"new"


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_attempts_that_race_through_two_gateways_make_one_version(user, other, bucket, method):
    bucket.versioning("Enabled")
    for key in "abcdefgh":
        path = f"/{bucket.name}/{key}"
        first, second = at_once(lambda: attempt(user, 1, method, path), lambda: attempt(other, 2, method, path))
        assert first == second and ids(bucket, key) == ["1"]


def test_a_retry_needs_no_history_to_be_known(user, other, bucket):
    user.run("keel", "project", "set", bucket.name, "--keep-versions", "0")
    assert attempt(user, 1, "PUT", f"/{bucket.name}/a", b"mine")[0] == 200
    bucket.put("a", b"theirs")
    assert attempt(other, 2, "PUT", f"/{bucket.name}/a", b"mine")[0] == 200
    assert bucket.get("a") == b"theirs"


def test_a_first_attempt_never_applies_after_its_retry_was_told_that_the_call_failed(user, other, bucket):
    bucket.put("lock", b"theirs")
    assert attempt(other, 2, "PUT", f"/{bucket.name}/lock", b"mine", If_None_Match="*")[0] == 412
    bucket.delete_object(Key="lock")
    assert attempt(user, 1, "PUT", f"/{bucket.name}/lock", b"mine", If_None_Match="*")[0] == 409
    assert bucket.keys() == []


def test_retries_of_beginning_and_aborting_an_upload_get_the_first_answer(user, other, bucket):
    attempts = [(user, 1), (other, 2)]
    assert [attempt(*it, "POST", f"/{bucket.name}/a?uploads=")[0] for it in attempts] == [200, 200]
    (upload,) = bucket.list_multipart_uploads()["Uploads"]
    assert [attempt(*it, "DELETE", f"/{bucket.name}/a?uploadId={upload['UploadId']}")[0] for it in attempts] == [204, 204]


def test_the_retry_of_a_change_of_versioning_spares_a_later_change(user, bucket):
    suspend = b"<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"
    assert attempt(user, 1, "PUT", f"/{bucket.name}?versioning=", suspend)[0] == 200
    bucket.versioning("Enabled")
    assert attempt(user, 2, "PUT", f"/{bucket.name}?versioning=", suspend)[0] == 200
    assert bucket.get_bucket_versioning()["Status"] == "Enabled"


def upload_with_twin(bucket, other, key):
    """An upload, and the same upload at another gateway."""
    upload = Upload(bucket, key).add(b"data")
    twin = Upload.__new__(Upload)
    twin.__dict__ = upload.__dict__ | {"bucket": Bucket(other.boto(), bucket.name)}
    return upload, twin


def test_completions_that_race_get_the_same_answer(bucket, other):
    bucket.versioning("Enabled")
    for key in "abcdefgh":
        uploads = upload_with_twin(bucket, other, key)
        assert at_once(*[lambda it=it: it.complete()["VersionId"] for it in uploads * 2]) == ["1"] * 4
        assert ids(bucket, key) == ["1"]


def test_of_a_completion_and_an_abort_that_race_exactly_one_succeeds(bucket, other):
    for key, delay in zip("abcdefghijkl", range(0, 24, 2)):
        upload, twin = upload_with_twin(bucket, other, key)

        def abort():
            threading.Event().wait(delay / 1000)
            return twin.bucket.abort_multipart_upload(**twin.which) and "aborted"

        answers = at_once(lambda: upload.complete() and "completed", abort)
        assert answers in (["completed", "NoSuchUpload"], ["NoSuchUpload", "aborted"])
        assert (key in bucket.keys()) == ("completed" in answers)


def test_a_first_attempt_to_complete_never_applies_after_its_retry_was_told_that_the_call_failed(user, other, bucket):
    bucket.put("big")
    upload = Upload(bucket).add(b"data")
    part = f"<Part><PartNumber>1</PartNumber><ETag>{upload.parts[0]['ETag']}</ETag></Part>"
    path = f"/{bucket.name}/big?uploadId={upload.which['UploadId']}"
    complete = "POST", path, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    attempt(other, 2, *complete, If_None_Match="*")
    bucket.delete_object(Key="big")
    attempt(user, 1, *complete, If_None_Match="*")
    assert bucket.keys() == []


def test_the_retry_of_a_part_gets_the_first_success_after_its_upload_has_ended(user, other, bucket):
    upload = Upload(bucket)
    part = "PUT", f"/{bucket.name}/big?partNumber=1&uploadId={upload.which['UploadId']}", b"data"
    assert attempt(user, 1, *part)[0] == 200
    bucket.abort_multipart_upload(**upload.which)
    assert attempt(other, 2, *part)[0] == 200


def test_copying_a_part_applies_once_though_its_source_changes_between_the_attempts(user, other, bucket):
    upload = Upload(bucket)
    copy = "PUT", f"/{bucket.name}/big?partNumber=1&uploadId={upload.which['UploadId']}"
    etag = bucket.put("source", b"first")["ETag"]
    assert attempt(other, 2, *copy, x_amz_copy_source=f"{bucket.name}/source")[0] == 200
    bucket.put("source", b"second")
    assert attempt(user, 1, *copy, x_amz_copy_source=f"{bucket.name}/source")[0] == 200
    assert [part["ETag"] for part in bucket.list_parts(**upload.which)["Parts"]] == [etag]


def test_a_bucket_that_is_created_at_two_sites_at_once_is_not_called_another_users(user, client):
    with gateway(user, "--site", "tokyo") as (afar,):
        clients = [client, afar.boto()]
        for name in ["test-" + secrets.token_hex(6) for _ in range(4)]:
            answers = at_once(*[lambda it=it: it.create_bucket(Bucket=name) and "created" for it in clients])
            assert "created" in answers and "BucketAlreadyExists" not in answers


def test_a_completion_that_failed_may_be_made_again(bucket):
    bucket.put("big")
    upload = Upload(bucket).add(b"data")
    with refused("PreconditionFailed"):
        upload.complete(IfNoneMatch="*")
    bucket.delete_object(Key="big")
    upload.complete(IfNoneMatch="*")
    assert bucket.get("big") == b"data"
