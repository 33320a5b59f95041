"""Every operation that the pinned botocore knows is either implemented, or refused with nothing changed."""

import datetime
import secrets

import botocore.session
from botocore import xform_name
from botocore.exceptions import ClientError

from harness import Bucket

MODEL = botocore.session.get_session().get_service_model("s3")

# Other tests show that these do what they should.
IMPLEMENTED = """
    ListBuckets CreateBucket DeleteBucket HeadBucket GetBucketLocation GetBucketVersioning PutBucketVersioning
    GetObject HeadObject GetObjectTagging GetObjectAttributes PutObject CopyObject DeleteObject DeleteObjects
    ListObjects ListObjectsV2 ListObjectVersions CreateMultipartUpload UploadPart UploadPartCopy
    CompleteMultipartUpload AbortMultipartUpload ListParts ListMultipartUploads
""".split()


def example(shape, known):
    """The least value of this shape. A member that `known` names has that value, even if it is optional."""
    if shape.type_name == "structure":
        needed = list(shape.members)[:1] if shape.is_tagged_union else shape.required_members
        return {name: example(shape.members[name], {}) for name in needed} | {
            name: value for name, value in known.items() if name in shape.members
        }
    if shape.type_name == "list":
        return [example(shape.member, {})]
    if shape.type_name == "string":
        return shape.enum[0] if shape.enum else "x" * max(1, shape.metadata.get("min", 1))
    plain = dict(blob=b"x", boolean=True, integer=1, long=1, map={}, timestamp=datetime.datetime(2030, 1, 1))
    return plain[shape.type_name]


def contents(bucket):
    versions, uploads = bucket.list_object_versions(), bucket.list_multipart_uploads()
    status = bucket.get_bucket_versioning().get("Status")
    return versions.get("Versions"), versions.get("DeleteMarkers"), uploads.get("Uploads"), status


def test_every_other_operation_is_refused_and_changes_nothing(user, client, bucket):
    assert set(IMPLEMENTED) <= set(MODEL.operation_names)
    empty = Bucket(client, "test-" + secrets.token_hex(6))
    empty.create_bucket()
    bucket.versioning("Enabled")
    first = bucket.put("a", b"first")["VersionId"]
    bucket.put("a", b"second")
    bucket.create_multipart_upload(Key="a")
    before = contents(bucket), contents(empty)

    sender = user.boto(inject_host_prefix=False, retries={"total_max_attempts": 1})
    for name in sorted(set(MODEL.operation_names) - set(IMPLEMENTED)):
        for known in [dict(Bucket=bucket.name), dict(Bucket=bucket.name, VersionId=first), dict(Bucket=empty.name)]:
            # Without its one parameter, ListDirectoryBuckets is the same request as ListBuckets.
            known |= dict(Key="a", MaxDirectoryBuckets=1)
            code = None
            try:
                getattr(sender, xform_name(name))(**example(MODEL.operation_model(name).input_shape, known))
            except ClientError as error:
                code = error.response["Error"]["Code"]
            assert code == "NotImplemented", name
        assert (contents(bucket), contents(empty)) == before, name
