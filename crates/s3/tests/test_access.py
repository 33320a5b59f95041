"""Who may do what through a gateway."""

import pytest

from harness import MIB, Bucket, User, fetch, gateway, noise, refused


@pytest.fixture
def guest(user, tmp_path):
    """A second user of a gateway that also serves the owner."""
    user.run("keel", "admin", "invite", "guest", "--yes", "--out", tmp_path / "invite")
    User(user.environment | {"KEEL_HOME": str(tmp_path / "guest")}).run("keel", "login", tmp_path / "invite")
    with gateway(user, "--user", tmp_path / "guest", users=2) as (_, guest):
        yield guest


def test_each_access_key_has_its_own_users_rights(user, bucket, guest):
    def share(*words):
        user.run("keel", words[0], f"keel://{bucket.name}", "guest", *words[1:])

    def all_denied(*calls):
        for call in calls:
            with refused("AccessDenied"):
                call()

    theirs = Bucket(guest.boto(), bucket.name)
    bucket.versioning("Enabled")
    version = bucket.put("a", b"secret")["VersionId"]
    reads = [lambda: theirs.get("a"), lambda: theirs.get("missing"), theirs.keys, theirs.list_object_versions]
    writes = [
        lambda: theirs.put("b"),
        lambda: theirs.put("b", noise(2 * MIB)),
        lambda: theirs.delete_object(Key="a"),
        lambda: theirs.create_multipart_upload(Key="b"),
    ]
    all_denied(*reads, *writes)
    assert theirs.client.list_buckets()["Buckets"] == []
    with refused("BucketAlreadyExists"):
        theirs.create_bucket()

    share("share")
    assert theirs.get("a") == b"secret"
    all_denied(*writes)

    share("share", "--right", "write")
    theirs.put("b")
    upload = dict(Key="c", UploadId=bucket.create_multipart_upload(Key="c")["UploadId"])
    parts = {"Parts": [{"PartNumber": 1, "ETag": bucket.upload_part(PartNumber=1, Body=b"mine", **upload)["ETag"]}]}
    all_denied(
        lambda: theirs.upload_part(PartNumber=1, Body=b"theirs", **upload),
        lambda: theirs.complete_multipart_upload(MultipartUpload=parts, **upload),
        lambda: theirs.abort_multipart_upload(**upload),
        lambda: theirs.delete_object(Key="a", VersionId=version),
        lambda: theirs.versioning("Suspended"),
        lambda: theirs.copy_object(Key="loot", CopySource="demo/hello.txt"),
    )

    share("unshare")
    all_denied(*reads, *writes)

    share("share", "--right", "write")
    assert theirs.get("a") == b"secret"
    user.run("keel", "admin", "revoke", "guest", "--yes")
    all_denied(*reads, *writes, lambda: theirs.client.create_bucket(Bucket="revoked"))


def test_a_request_needs_a_good_signature(user, bucket):
    def as_someone(**variables):
        return Bucket(User(user.environment | variables).boto(), bucket.name)

    with refused("SignatureDoesNotMatch"):
        as_someone(AWS_SECRET_ACCESS_KEY="guess").keys()
    with refused("InvalidAccessKeyId"):
        as_someone(AWS_ACCESS_KEY_ID="nobody").keys()
    with refused("InvalidRequest"):
        Bucket(user.boto(signature_version="s3"), bucket.name).keys()
    assert fetch("GET", f"{user.url}/{bucket.name}")[0] == 403
    assert fetch("GET", f"{user.url}/{bucket.name}?X-Amz-SignedHeaders=host")[0] == 403
    assert fetch("POST", f"{user.url}/{bucket.name}", {"Content-Type": "multipart/form-data; boundary=x"})[0] == 501


def test_a_presigned_put_cannot_be_turned_into_a_copy(user, client, bucket):
    """s3s 0.14 would obey the header, though it is not signed."""
    bucket.put("secret", b"secret")
    url = client.generate_presigned_url("put_object", {"Bucket": bucket.name, "Key": "mine"})
    copy = {"x-amz-copy-source": f"{bucket.name}/secret"}
    decoy = {"Authorization": "AWS4-HMAC-SHA256 Credential=a, SignedHeaders=host;x-amz-copy-source, Signature=b"}
    assert fetch("PUT", url, copy)[0] == 403
    assert fetch("PUT", url, copy | decoy)[0] == 403
    path = f"/{bucket.name}/mine"
    assert fetch("PUT", user.url + path, user.sign("PUT", path, {}) | copy)[0] == 403
    assert bucket.keys() == ["secret"]
