"""A bucket in the host name, and names that XML cannot hold."""

import pytest
import trustme
from harness import MIB, fetch, gateway, refused


def test_a_bucket_in_the_host_name_is_refused(user, bucket):
    bucket.put("a", b"old")
    with gateway(user, "--host", "s3.lab.test") as (named,):
        for host in ["trial.s3.lab.test", "trial.localhost:9000", "unknown.test"]:
            for method in ["PUT", "GET", "DELETE"]:
                status, _, body = named.request(method, f"/{bucket.name}/a", {"Host": host}, b"")
                assert status == 400 and b"path style" in body
        for host in ["s3.lab.test:9000", "localhost"]:
            assert named.request("GET", f"/{bucket.name}/a", {"Host": host})[::2] == (200, b"old")
        presigned = named.boto(signature_version="s3v4").generate_presigned_url("list_buckets")
        assert b"path style" in fetch("GET", presigned, {"Host": "trial.s3.lab.test"})[2]


def test_a_certificate_names_the_gateway_and_no_bucket(user, tmp_path):
    authority, both = trustme.CA(), tmp_path / "gateway.pem"
    authority.cert_pem.write_to_path(tmp_path / "authority.pem")
    names = ["127.0.0.1", "s3.lab.test", "*.s3.lab.test", "trial.s3.lab.test"]
    authority.issue_cert(*names).private_key_and_cert_chain_pem.write_to_path(both)
    with gateway(user, "--tls-cert", both, "--tls-key", both) as (secure,):
        for host, is_refused in [("s3.lab.test", False), ("trial.s3.lab.test", True), ("demo.s3.lab.test", True)]:
            curl = ["curl", "-sS", "--noproxy", "*", "--cacert", tmp_path / "authority.pem", "-H", f"Host: {host}"]
            assert (b"path style" if is_refused else b"not signed") in user.run(*curl, secure.url)


@pytest.mark.parametrize("key", ["a\x01b", "a\x1b", "a\uffff"])
def test_a_change_to_a_name_that_xml_cannot_hold_is_reported_as_done(bucket, key):
    upload = {"Key": key, "UploadId": bucket.create_multipart_upload(Key=key)["UploadId"]}
    part = bucket.upload_part(PartNumber=1, Body=bytes(MIB), **upload)
    assert len(bucket.list_parts(**upload)["Parts"]) == 1
    bucket.complete_multipart_upload(MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}, **upload)
    assert [it["Key"] for it in bucket.list_objects(Prefix=key)["Contents"]] == bucket.keys() == [key]
    with refused("InvalidArgument"):
        bucket.get(key, VersionId=key)
    assert len(bucket.delete_objects(Delete={"Objects": [{"Key": key, "VersionId": key}]})["Errors"]) == 1
    assert len(bucket.delete_objects(Delete={"Objects": [{"Key": key}, {"Key": "other"}]})["Deleted"]) == 2
    assert bucket.keys() == []
