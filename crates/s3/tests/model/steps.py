"""Checks a record. Each call becomes steps on the keys that it concerns, and each key's steps must be linearizable.

A call in the record has `op`, `args` and `reply` as boto3 names them, and `start` and `end`. A failure has `code` and
`status` in place of `reply`, and a call whose outcome is unknown has neither.

Where S3 promises no atomicity, one call is several steps: a copy's read and its write, a completion's look at the
parts and its write, and each entry of a listing. A listing that is marked `is_last` met no writer, and is one step.
"""

import hashlib
import itertools
from collections import defaultdict

from . import semantics as s3
from .search import Step, first_unexplained
from .semantics import MARKER, NULL, OK, State

SMALLEST_PART = 5 * 1024 * 1024
NO_BUCKET = ("NoSuchBucket", "AccessDenied")
SOME_ETAG = "an ETag that nobody saw"


def body(tag, size):
    return (tag.encode() * (size // len(tag) + 1))[:size]


def etag_of(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


def etag_of_parts(parts):
    digests = b"".join(bytes.fromhex(part["ETag"].strip('"')) for part in parts)
    return f'"{hashlib.md5(digests).hexdigest()}-{len(parts)}"'


def condition_of(args):
    return {name: args[name] for name in ("IfMatch", "IfNoneMatch") if name in args}


def id_of(reply):
    return reply.get("VersionId", NULL)


def versions_in(page):
    return [*page.get("Versions", []), *page.get("DeleteMarkers", [])]


def violations(record):
    """`record` has the calls, each bucket's keys, and the buckets that exist at first. A folder holds one key."""
    check = Check(record)
    for call in record["calls"]:
        check.add(call)
    for (bucket, key), steps in check.steps.items():
        if found := first_unexplained(State(has_bucket=bucket in record["existing"]), steps):
            step, states = found
            check.wrong.append(f"no order of the calls on {bucket}/{key} explains {step.call}, after one of {states}")
    return check.wrong


class Check:
    def __init__(self, record):
        self.keys, self.existing = record["keys"], record["existing"]
        self.steps, self.wrong = defaultdict(list), []
        self.contents = {}  # by ETag: the (tag, size) of each part
        # By bucket and key: what any answer showed, and the ids that the answers to writes gave out.
        self.shown, self.shown_uploads, self.given, self.begun = (defaultdict(set) for _ in range(4))
        # By bucket and key: the ETags that were sent there, the sources of its copies, and its last listing's order.
        self.sent, self.sources, self.depths = defaultdict(set), defaultdict(set), defaultdict(dict)
        self.completed_as = defaultdict(set)  # by upload and ETag: the ids that the answers to its completions gave
        for call in sorted(record["calls"], key=lambda call: call["start"]):
            self.learn(call, call["args"], call.get("reply", {}))

    def learn(self, call, args, reply):
        bucket, key = args.get("Bucket"), args.get("Key")
        if "Body" in args:
            self.contents[etag_of(body(*args["Body"]))] = [args["Body"]]
            self.sent[bucket, key].add(etag_of(body(*args["Body"])))
        if parts := args.get("MultipartUpload", {}).get("Parts"):
            self.contents[etag_of_parts(parts)] = [it for part in parts for it in self.contents.get(part["ETag"], [])]
            self.sent[bucket, key].add(etag_of_parts(parts))
            if reply:
                self.completed_as[args["UploadId"], etag_of_parts(parts)].add(id_of(reply))
        if source := args.get("CopySource"):
            source = source["Bucket"], source["Key"]
            copied = reply.get("CopyObjectResult", {}).get("ETag") or args.get("CopySourceIfMatch")
            if copied:
                self.sent[bucket, key].add(copied)
                self.shown[source].add((NULL, copied))
            elif "code" not in call:
                self.sources[bucket, key].add(source)
        for asked in [args, *args.get("Delete", {}).get("Objects", [])]:
            if etag := asked.get("IfMatch") or asked.get("IfNoneMatch") or asked.get("ETag"):
                self.shown[bucket, asked["Key"]].add((NULL, etag))
        if call["op"] in ("get_object", "head_object") and reply:
            self.shown[bucket, key].add((id_of(reply), reply["ETag"]))
        elif call["op"] == "get_object_attributes" and reply:
            self.shown[bucket, key].add((id_of(reply), f'"{reply["ETag"]}"'))
        elif call["op"] == "create_multipart_upload" and reply:
            self.begun[bucket, key].add(reply["UploadId"])
        elif call["op"] not in ("get_object_tagging", "get_object_attributes") and "VersionId" not in args:
            self.given[bucket, key].add(id_of(reply))
        for deleted in reply.get("Deleted", []):
            if "VersionId" not in deleted:
                self.given[bucket, deleted["Key"]].add(deleted.get("DeleteMarkerVersionId", NULL))
        for page in reply.get("Pages", []):
            for it in [*versions_in(page), *page.get("Contents", [])]:
                self.shown[bucket, it["Key"]].add((id_of(it), it.get("ETag")))
                if call.get("is_last") and bucket in self.existing and id_of(it) != NULL:
                    self.depths[bucket, it["Key"]][id_of(it)] = len(self.depths[bucket, it["Key"]])
            for it in page.get("Uploads", []):
                self.shown_uploads[bucket, it["Key"]].add(it["UploadId"])

    def add(self, call):
        def identity(reply):
            return [reply.get(name) for name in ("VersionId", "UploadId", "DeleteMarker")]

        for other in call.get("other_replies", []):
            if "reply" in call:
                self.require(call, identity(other) == identity(call["reply"]), "its attempts got different answers")
            elif call["op"] != "complete_multipart_upload":  # Another call may have completed the upload since.
                self.require(call, "code" not in call, "it failed, but an attempt succeeded")
        # Both say that nothing was done. The second follows the failure of a retry whose answer was lost.
        code = call.get("code")
        if code != "ConditionalRequestConflict" and not (code == "OperationAborted" and call["attempts"] > 2):
            getattr(self, call["op"])(call, call["args"], call.get("reply"))

    def require(self, call, holds, otherwise):
        if not holds:
            self.wrong.append(f"{otherwise}: {call}")

    def read(self, call, key, holds, bucket=None):
        """At some time during the call, the key's state passed this test."""
        self.steps[bucket or call["args"]["Bucket"], key].append(Step(call, holds, is_read=True))

    def write(self, call, key, answer, operation, *arguments):
        """`answer` is None if it is unknown, or if the call failed."""
        answer, place = call.get("code", answer), (call["args"]["Bucket"], key)
        depths = self.depths[place]

        def is_in_order(state):
            """Otherwise the search would keep both orders of each two racing writes until the last listing."""
            top = [*itertools.islice((depths[id] for id, _ in state.stack if id in depths), 2)]
            return top == sorted(top)

        def bears_on(other):
            if operation not in (s3.begin_upload, s3.upload_part, s3.abort_upload):
                return True
            if other["op"] == "list_multipart_uploads":
                return operation != s3.upload_part
            return other["args"].get("UploadId") == arguments[0]

        def apply(state):
            if not state.has_bucket and operation not in (s3.create_bucket, s3.delete_bucket):
                return []
            return [after for said, after in operation(state, *arguments) if answer in (None, said) and is_in_order(after)]

        if not self.lacks_bucket(call, key):
            kind = repr((operation, arguments))
            self.steps[place].append(Step(call, apply, "code" in call, answer is None, kind, bears_on))

    def lacks_bucket(self, call, key):
        if lacks := call.get("code") in NO_BUCKET or call.get("status") == 403:
            self.read(call, key, lambda state: not state.has_bucket)
        return lacks

    def ids_for(self, call, key, id, etags):
        """A write whose answer was lost has an id that some listing showed, and that no other write was given."""
        place = call["args"]["Bucket"], key
        if id is not None:
            return [id]
        if place[0] not in self.existing:  # A bucket that is made anew may use its ids again.
            return {id for id, _ in self.shown[place]} | self.given[place]
        return {id for id, etag in self.shown[place] if etag in etags} - self.given[place]

    def save(self, call, args, reply, etags):
        id = id_of(reply) if reply is not None else None
        ids = self.ids_for(call, args["Key"], id, etags)
        self.write(call, args["Key"], id, s3.put, etags, ids, condition_of(args))

    # Objects.

    def put_object(self, call, args, reply):
        etag = etag_of(body(*args["Body"]))
        self.require(call, reply is None or reply["ETag"] == etag, "the ETag is not the MD5")
        self.save(call, args, reply, [etag])

    def copy_object(self, call, args, reply):
        etag = (reply or {}).get("CopyObjectResult", {}).get("ETag") or args.get("CopySourceIfMatch")
        if self.read_source(call, args, etag):
            self.save(call, args, reply, [etag] if etag else [*self.etags_of_copy(args), SOME_ETAG])

    def etags_of_copy(self, args):
        """If its answer was lost: those that its source may have had, and that were seen at its destination."""
        places = {(args["CopySource"]["Bucket"], args["CopySource"]["Key"])}
        while more := {source for place in places for source in self.sources[place]} - places:
            places |= more
        shown = {etag for _, etag in self.shown[args["Bucket"], args["Key"]]}
        return shown & {etag for place in places for etag in self.sent[place]}

    def read_source(self, call, args, etag):
        """Whether the destination's state, and not the source's, must explain the call's outcome."""
        source, code = args["CopySource"], call.get("code")
        condition = {"IfMatch": args["CopySourceIfMatch"]} if "CopySourceIfMatch" in args else {}

        def found(state):
            return s3.get(state, source.get("VersionId"), condition)

        # A GET of a delete marker is 405, and a copy from one is 400.
        is_of_a_marker = (code, call.get("status")) == ("InvalidRequest", 400) and "VersionId" in source
        if code in ("NoSuchKey", "NoSuchVersion") or is_of_a_marker or condition and code == "PreconditionFailed":
            status = 405 if is_of_a_marker else call["status"]
            self.read(call, source["Key"], lambda state: found(state)[0] == status, source["Bucket"])
            return False
        if "reply" in call and etag:
            self.read(call, source["Key"], lambda state: found(state)[1] == etag, source["Bucket"])
        return True

    def delete_object(self, call, args, reply):
        answer = None if reply is None else id_of(reply) if reply.get("DeleteMarker") else OK
        if "VersionId" in args:
            self.write(call, args["Key"], answer, s3.delete_version, args["VersionId"])
        else:
            ids = self.ids_for(call, args["Key"], answer, [MARKER])
            self.write(call, args["Key"], answer, s3.delete, ids, condition_of(args))

    def delete_objects(self, call, args, reply):
        for asked in args["Delete"]["Objects"]:
            name = asked["Key"], asked.get("VersionId")
            deleted, failed = (
                [it for it in (reply or {}).get(kind, []) if (it["Key"], it.get("VersionId")) == name]
                for kind in ("Deleted", "Errors")
            )
            self.require(call, reply is None or len(deleted + failed) == 1, f"{name} is not answered once")
            one = {**call, "op": "delete_object", "args": {"Bucket": args["Bucket"], **asked}, "other_replies": []}
            one.pop("reply", None)
            if "ETag" in asked:
                one["args"]["IfMatch"] = asked["ETag"]
            if deleted:
                one["reply"] = deleted[0] | {"VersionId": deleted[0].get("DeleteMarkerVersionId")}
            elif failed and failed[0]["Code"] != "ServiceUnavailable":
                one["code"] = failed[0]["Code"]
            self.add(one)

    def get_object(self, call, args, reply):
        if reply is None and ("code" not in call or self.lacks_bucket(call, args["Key"])):
            return
        answer = (id_of(reply), reply["ETag"]) if reply else (call["status"], call["is_marker"])
        self.read(call, args["Key"], lambda state: s3.get(state, args.get("VersionId"), condition_of(args)) == answer)
        if reply:
            parts = self.contents.get(reply["ETag"], [])
            data = b"".join(body(*part) for part in parts)
            if "Range" in args:
                first, last = map(int, args["Range"].removeprefix("bytes=").split("-"))
                data = data[first : last + 1]
            tags = ["replaced", "upload"] if "-" in reply["ETag"] else ["replaced", *(tag for tag, _ in parts)]
            is_same = reply["ContentLength"] == len(data) and reply.get("Body", etag_of(data)) == etag_of(data)
            self.require(call, is_same and reply["Metadata"].get("tag") in tags, "this is not what was saved")

    head_object = get_object

    def get_object_attributes(self, call, args, reply):
        if reply is None and ("code" not in call or self.lacks_bucket(call, args["Key"])):
            return
        answer = (id_of(reply), f'"{reply["ETag"]}"') if reply else (call["status"], call["is_marker"])
        self.read(call, args["Key"], lambda state: s3.get(state, args.get("VersionId"), {}) == answer)
        if reply:
            size = sum(size for _, size in self.contents.get(answer[1], []))
            self.require(call, reply["ObjectSize"] == size, "this is not the size that was saved")

    def get_object_tagging(self, call, args, reply):
        if reply:
            self.require(call, reply["TagSet"] == [], "no object was given tags")
            self.read(call, args["Key"], lambda state: state.current() and state.top()[0] == id_of(reply))
        elif "code" in call:
            self.read(call, args["Key"], lambda state: call["code"] == "NoSuchKey" and not state.current())

    # Uploads.

    def create_multipart_upload(self, call, args, reply):
        place, id = (args["Bucket"], args["Key"]), reply and reply["UploadId"]
        self.write(call, args["Key"], id, s3.begin_upload, [id] if id else self.shown_uploads[place] - self.begun[place])

    def upload_part(self, call, args, reply):
        etag = etag_of(body(*args["Body"])) if "Body" in args else args["CopySourceIfMatch"]
        said = (reply or {}).get("CopyPartResult", reply or {})
        self.require(call, said.get("ETag", etag) == etag, "the ETag is not the MD5")
        answer = None if reply is None else OK
        self.write(call, args["Key"], answer, s3.upload_part, args["UploadId"], args["PartNumber"], etag)

    def upload_part_copy(self, call, args, reply):
        if self.read_source(call, args, args["CopySourceIfMatch"]):
            self.upload_part(call, args, reply)

    def abort_multipart_upload(self, call, args, reply):
        self.write(call, args["Key"], None if reply is None else OK, s3.abort_upload, args["UploadId"])

    def complete_multipart_upload(self, call, args, reply):
        key, upload, parts = args["Key"], args["UploadId"], args["MultipartUpload"]["Parts"]
        etag, id = etag_of_parts(parts), reply and id_of(reply)
        is_small = any(size < SMALLEST_PART for part in parts[:-1] for _, size in self.contents[part["ETag"]])

        def has_parts(state):
            return all(state.part(upload, part["PartNumber"]) == part["ETag"] for part in parts)

        if call.get("code") == "InvalidPart":
            return self.read(call, key, lambda state: upload in state.uploads and not has_parts(state))
        if call.get("code") == "EntityTooSmall":
            return self.read(call, key, lambda state: is_small and has_parts(state))
        if reply:
            self.require(call, reply["ETag"] == etag and not is_small, "the parts do not make this object")
            self.read(call, key, lambda state: has_parts(state) or (upload, etag, id) in state.completed)
        ids = self.ids_for(call, key, id, [etag])
        # If this call's answer was lost, the same completion by a later call was told which version it made.
        if id is None and self.completed_as[upload, etag]:
            ids = self.completed_as[upload, etag]
        self.write(call, key, id, s3.complete_upload, upload, etag, ids, condition_of(args))

    # Listings. One call in the record stands for all the pages of a listing.

    def listed(self, call, kinds):
        """Yields each key that the listing covers, with its entries. They are None if it shows the key's folder."""
        args, pages = call["args"], call.get("reply", {}).get("Pages")
        prefix, after = args.get("Prefix", ""), args.get("StartAfter", args.get("Marker", ""))
        if pages is None:
            self.require(call, "code" not in call or self.lacks_bucket(call, self.keys[args["Bucket"]][0]), "it failed")
            return
        entries = [it for page in pages for kind in kinds for it in page.get(kind, [])]
        folders = [it["Prefix"] for page in pages for it in page.get("CommonPrefixes", [])]
        sizes = [sum(len(page.get(kind, [])) for kind in [*kinds, "CommonPrefixes"]) for page in pages]
        self.require(call, max(sizes) <= call["page_size"], "a page is too long")
        for kind in kinds:
            names = [it["Key"] for page in pages for it in page.get(kind, [])]
            self.require(call, names == sorted(names), "the names are out of order")
        unexplained = {it["Key"] for it in entries}, list(folders)
        for key in self.keys[args["Bucket"]]:
            is_folded = "Delimiter" in args and "/" in key.removeprefix(prefix)
            folder = key[: key.index("/") + 1] if is_folded else None
            if not key.startswith(prefix) or (folder or key) <= after:
                continue
            if folder in folders:
                unexplained[1].remove(folder)
                yield key, None
            elif folder:
                yield key, []
            else:
                unexplained[0].discard(key)
                yield key, [it for it in entries if it["Key"] == key]
        self.require(call, not any(unexplained), f"it should not show {unexplained}")

    def list_objects(self, call, args, reply):
        for key, entries in self.listed(call, ["Contents"]):
            if entries is None:
                self.read(call, key, State.current)
                continue
            etags = [it["ETag"] for it in entries] or [None]
            self.read(call, key, lambda state, etags=etags: [state.current()] == etags)
            for it in entries:
                size = sum(size for _, size in self.contents.get(it["ETag"], []))
                self.require(call, it["Size"] == size, "a size is wrong")

    list_objects_v2 = list_objects

    def list_object_versions(self, call, args, reply):
        for key, entries in self.listed(call, ["Versions", "DeleteMarkers"]):
            if entries is None:
                self.read(call, key, State.top)
            elif call.get("is_last"):
                stack = tuple((it["VersionId"], it.get("ETag")) for it in entries)
                self.read(call, key, lambda state, stack=stack: state.stack == stack)
                self.require(call, all(it["IsLatest"] == (it is entries[0]) for it in entries), "IsLatest is wrong")
            else:
                self.list_each_version(call, key, entries, len(reply["Pages"]))

    def list_each_version(self, call, key, entries, pages):
        for it in entries:
            version = it["VersionId"], it.get("ETag")
            shown = slice(1) if it["IsLatest"] else slice(None)
            self.read(call, key, lambda state, version=version, shown=shown: version in state.stack[shown])
        place = call["args"]["Bucket"], key
        # Between two pages, a new null version may replace one that was still to come.
        ids = {id for id, _ in self.shown[place]} | self.given[place] | {NULL}
        left_out = ids - {it["VersionId"] for it in entries} - ({NULL} if pages > 1 else set())
        for id in left_out:
            self.read(call, key, lambda state, id=id: all(version[0] != id for version in state.stack))

    def list_multipart_uploads(self, call, args, reply):
        for key, entries in self.listed(call, ["Uploads"]):
            if entries is None:
                self.read(call, key, lambda state: state.uploads)
                continue
            ids, place = [it["UploadId"] for it in entries], (args["Bucket"], key)
            self.require(call, len(set(ids)) == len(ids), "an upload is shown twice")
            for id in self.shown_uploads[place] | self.begun[place]:
                self.read(call, key, lambda state, id=id, ids=ids: (id in state.uploads) == (id in ids))

    def list_parts(self, call, args, reply):
        key, upload = args["Key"], args["UploadId"]
        if "code" in call:
            self.read(call, key, lambda state: call["code"] == "NoSuchUpload" and upload not in state.uploads)
        elif reply:
            parts = [(it["PartNumber"], it["ETag"]) for page in reply["Pages"] for it in page.get("Parts", [])]
            self.require(call, parts == sorted(dict(parts).items()), "the parts are out of order")
            for number in {1, 2, *dict(parts)}:
                part = upload, number, dict(parts).get(number)
                self.read(call, key, lambda state, it=part: upload in state.uploads and state.part(*it[:2]) == it[2])

    # Buckets. S3 may go on showing a bucket that has been deleted, and may show one that is still being created.

    def put_bucket_versioning(self, call, args, reply):
        for key in self.keys[args["Bucket"]]:
            self.write(call, key, None if reply is None else OK, s3.set_versioning, args["VersioningConfiguration"]["Status"])

    def get_bucket_versioning(self, call, args, reply):
        self.require(call, "code" not in call, "it failed")
        if reply is not None:
            self.read(call, self.keys[args["Bucket"]][0], lambda state: state.versioning == reply.get("Status"))

    def create_bucket(self, call, args, reply):
        if call.get("code") in ("OperationAborted", "NoSuchBucket"):  # It raced with a delete, and may have come first.
            call = {name: value for name, value in call.items() if name not in ("code", "status")}
        (key,) = self.keys[args["Bucket"]]
        self.write(call, key, None if reply is None else OK, s3.create_bucket)

    def delete_bucket(self, call, args, reply):
        (key,) = self.keys[args["Bucket"]]
        if call.get("code") != "OperationAborted":  # That code means that a concurrent write interfered.
            self.write(call, key, None if reply is None else OK, s3.delete_bucket)

    def head_bucket(self, call, args, reply):
        if "code" in call:
            self.read(call, self.keys[args["Bucket"]][0], lambda state: not state.has_bucket and call["status"] in (403, 404))

    get_bucket_location = head_bucket

    def list_buckets(self, call, args, reply):
        self.require(call, "code" not in call, "it failed")
        names = {it["Name"] for page in (reply or {}).get("Pages", []) for it in page["Buckets"]}
        for bucket, keys in self.keys.items():
            if reply and (bucket not in names or call.get("is_last")):
                self.read(call, keys[0], lambda state, shown=bucket in names: state.has_bucket == shown, bucket)
