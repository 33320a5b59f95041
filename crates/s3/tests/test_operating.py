"""What the operator of a gateway needs: a log, metrics, and a certificate that can be renewed."""

import contextlib
import json
import socket
import ssl
import subprocess
from urllib.parse import urlsplit

import trustme
from harness import Bucket, User, fetch, gateway, refused


def test_requests_are_logged_and_counted(user, bucket):
    command = ["keel", "s3", "--json", "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"]
    environment = user.environment | {"KEEL_LOG": "keel_s3=debug", "KEEL_LOG_FORMAT": "json"}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=environment, **pipes) as process:
        try:
            address = process.stderr.readline().split()[-1]
            front = User(user.environment | json.loads(process.stdout.readline())["environment"])
            watched = Bucket(front.boto(), bucket.name)
            saved = watched.put("a", b"12345")["ResponseMetadata"]["RequestId"]
            link = watched.client.generate_presigned_url("get_object", {"Bucket": bucket.name, "Key": "a"})
            assert [fetch("GET", url)[0] for url in [link, link.replace("/a?", "/b?")]] == [200, 403]
            with refused("NoSuchKey"):
                watched.get("b")
            metrics = fetch("GET", address)[2].decode()
        finally:
            process.kill()
        text = process.stderr.read()
    log = [json.loads(line) for line in text.splitlines() if line.startswith("{")]
    answers = [("PutObject", 200), ("GetObject", 200), ("Unknown", 403), ("GetObject", 404)]
    assert [(it["operation"], it["status"]) for it in log] == answers
    assert (log[0]["id"], log[0]["access_key"], log[0]["path"]) == (saved, front.key[0], f"/{bucket.name}/a")
    assert log[3]["error"] == "there is no such object" and "Signature=" not in text
    for operation, status in answers:
        assert f'keel_s3_requests_total{{operation="{operation}",status="{status}"}} 1\n' in metrics
    assert 'keel_s3_request_seconds_count{operation="GetObject"} 2\n' in metrics
    assert "keel_s3_served_bytes_total 5\n" in metrics and bucket.name not in metrics


def test_a_gateway_logs_no_request_unless_it_is_asked_to(user, bucket):
    command = ["keel", "s3", "--json", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, env=user.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            front = User(user.environment | json.loads(process.stdout.readline())["environment"])
            assert front.request("GET", f"/{bucket.name}/missing")[0] == 404
        finally:
            process.kill()
        assert all(line.startswith(b"Serving S3") for line in process.stderr)


def test_a_renewed_certificate_is_used_without_a_restart(user, tmp_path):
    authority, trust = trustme.CA(), ssl.create_default_context()
    authority.configure_trust(trust)
    old, new = (authority.issue_cert("127.0.0.1", common_name=name) for name in ["old", "new"])
    chain, key = tmp_path / "chain.pem", tmp_path / "key.pem"
    old.cert_chain_pems[0].write_to_path(chain)
    old.private_key_pem.write_to_path(key)
    with gateway(user, "--tls-cert", chain, "--tls-key", key) as (front,):

        def shown():
            plain = socket.create_connection(("127.0.0.1", urlsplit(front.url).port))
            with contextlib.closing(trust.wrap_socket(plain, server_hostname="127.0.0.1")) as secure:
                return dict(field for (field,) in secure.getpeercert()["subject"])["commonName"]

        assert shown() == "old"
        new.cert_chain_pems[0].write_to_path(chain)
        assert shown() == "old"
        key.unlink()
        assert shown() == "old"
        new.private_key_pem.write_to_path(key)
        assert shown() == "new"


def test_an_owner_sees_abandoned_uploads_and_aborts_them(user, bucket):
    def keel(*arguments):
        command = ["keel", "project", *arguments, bucket.name, "--json"]
        return json.loads(subprocess.check_output(command, env=user.environment))

    bucket.put("file", b"12345")
    before = keel("show")
    upload = {"Bucket": bucket.name, "Key": "x"}
    upload["UploadId"] = bucket.client.create_multipart_upload(**upload)["UploadId"]
    bucket.client.upload_part(**upload, PartNumber=1, Body=bytes(100_000))
    shown = keel("show")
    assert (shown["live_bytes"], shown["uploads"]) == (before["live_bytes"], 1) and shown["upload_bytes"] >= 100_000
    assert keel("abort-uploads") == {"aborted": 0, "bytes": 0, "left": 1}
    assert keel("abort-uploads", "--older-than", "0s") == {"aborted": 1, "bytes": shown["upload_bytes"], "left": 0}
    assert keel("show")["used_bytes"] == before["used_bytes"]
    with refused("NoSuchUpload"):
        bucket.client.list_parts(**upload)
