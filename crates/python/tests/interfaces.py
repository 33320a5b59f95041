"""The same few acts through each of Keel's interfaces. One that is refused raises `OSError`.

An address is `project/path`. `meanwhile` is a colleague's act, which comes after the interface has looked.
"""

import contextlib
import html
import json
import os
import pty
import re
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path
from unittest import mock
from urllib.parse import quote, urlencode, urljoin

import fsspec
import keel


def command(*words, user=None, data=b""):
    environment = os.environ | ({"KEEL_HOME": str(user)} if user else {})
    done = subprocess.run(["keel", *map(str, words)], input=data, capture_output=True, env=environment, timeout=300)
    if done.returncode:
        raise OSError((done.stdout + done.stderr).decode())
    return (done.stdout + done.stderr).decode()


class Interface(contextlib.ExitStack):
    # So many names take more than one request to list.
    many = 1001

    def __init__(self, folder):
        super().__init__()
        self.folder = folder

    def local(self, path, data):
        """A new local folder that has this file."""
        top = Path(tempfile.mkdtemp(dir=self.folder))
        (top / path).parent.mkdir(parents=True, exist_ok=True)
        (top / path).write_bytes(data)
        return top

    def add(self, folder, path, data):
        self.save(f"{folder}/{path}", data)

    def copy_folder(self, source, target, file):
        self.copy(f"{source}/{file}", f"{target}/{file}")

    def copy_link(self, source, target, link):
        """Copies a folder's link as a link."""
        self.copy_folder(source, target, link)


class Command(Interface):
    def save(self, address, data, *options):
        command("cp", *options, "-", f"keel://{address}", data=data)

    def create(self, address, data):
        self.save(address, data, "--if-absent")

    def read(self, address):
        command("cp", f"keel://{address}", self.folder / "read")
        return (self.folder / "read").read_bytes()

    def delete(self, address):
        command("rm", f"keel://{address}")

    def add(self, folder, path, data):
        self.upload(self.local(path, data), folder)

    def copy(self, source, target):
        command("cp", f"keel://{source}", f"keel://{target}")

    def copy_link(self, source, target, link):
        command("cp", "-r", f"keel://{source}", f"keel://{target}")

    def upload(self, local, folder):
        return command("cp", "-r", local, f"keel://{folder}")

    def download(self, folder, local):
        command("cp", "-r", f"keel://{folder}", local)

    def listing(self, folder):
        return command("ls", f"keel://{folder}")

    def clear(self, folder, meanwhile=None):
        if meanwhile is None:
            return command("rm", "-r", f"keel://{folder}")
        # It asks between its listing and its deletes, if they would empty the project.
        ours, its = pty.openpty()
        self.callback(os.close, ours)
        with subprocess.Popen(["keel", "rm", "-r", "keel://" + folder.split("/")[0]], stdin=its, stderr=its):
            os.close(its)
            said = b""
            while b"?" not in said:
                said += os.read(ours, 4096)
            try:
                meanwhile()
            finally:
                os.write(ours, b"y\n")


class Sync(Interface):
    def save(self, address, data):
        folder, _, file = address.rpartition("/")
        with contextlib.suppress(OSError):
            self.download(folder, self.folder / "synced")
        (self.folder / "synced").mkdir(exist_ok=True)
        (self.folder / "synced" / file).write_bytes(data)
        self.upload(self.folder / "synced", folder)

    def add(self, folder, path, data):
        self.upload(self.local(path, data), folder)

    def read(self, address):
        folder, _, file = address.rpartition("/")
        self.download(folder, self.folder / "read")
        return (self.folder / "read" / file).read_bytes()

    def delete(self, address):
        """The file must be its folder's only one."""
        folder, _, file = address.rpartition("/")
        self.download(folder, self.folder / "read")
        (self.folder / "read" / file).unlink()
        self.upload(self.folder / "read", folder, "--delete", "--yes")

    def copy_folder(self, source, target, file):
        command("sync", f"keel://{source}", f"keel://{target}")

    def upload(self, local, folder, *options):
        return command("sync", *options, local, f"keel://{folder}")

    def download(self, folder, local):
        command("sync", f"keel://{folder}", local)

    def listing(self, folder):
        return command("sync", "--dry-run", "--json", f"keel://{folder}", self.folder / "listed")

    def clear(self, folder, meanwhile=lambda: None):
        self.download(folder, local := self.folder / "cleared")
        meanwhile()
        [file.unlink() for file in local.iterdir()]
        (local / "other").touch()
        command("sync", "--delete", local, f"keel://{folder}")


class Watch(Sync):
    """Local files change only once a watch has made its first round."""

    def watch(self, *words, meanwhile=lambda: None):
        words = ["keel", "sync", "--watch", "--json", *words]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as watch:
            said = ""
            while "lag_seconds" not in said and (line := watch.stdout.readline()):
                said += line
            meanwhile()
            watch.terminate()
            said += watch.stdout.read()
        if watch.returncode:
            raise OSError(said)

    def upload(self, local, folder, *options):
        (watched := self.folder / "watched").mkdir()
        with contextlib.suppress(OSError):
            Sync.download(self, folder, watched)

        def change():
            [file.unlink() for file in watched.iterdir() if not (local / file.name).exists()]
            [(watched / file.name).write_bytes(file.read_bytes()) for file in local.iterdir()]

        self.watch(*options, watched, f"keel://{folder}", meanwhile=change)

    def download(self, folder, local):
        self.watch(f"keel://{folder}", local)


class S3(Interface):
    many, page_keys = 3, 2

    def call(self, method, address, *headers, data=None):
        return self.bytes_of(method, address, *headers, data=data).decode()

    def bytes_of(self, method, address, *headers, data=None):
        key = f"user = {os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
        (self.folder / "curl").write_text(key)
        words = ["curl", "-K", self.folder / "curl", "-sS", "--fail-with-body", "--noproxy", "*", "-X", method]
        words += ["--aws-sigv4", "aws:amz:us-east-1:s3", *([] if data is None else ["--data-binary", "@-"])]
        words += [word for it in ["x-amz-content-sha256: UNSIGNED-PAYLOAD", *headers] for word in ["-H", it]]
        done = subprocess.run([*words, f"{os.environ['AWS_ENDPOINT_URL']}/{address}"], input=data, capture_output=True)
        assert done.returncode in (0, 22) and b"Signature" not in done.stdout, done
        if done.returncode or b"<Error>" in done.stdout:
            raise OSError(done.stdout.decode())
        return done.stdout

    def read(self, address):
        return self.bytes_of("GET", address)

    def delete(self, address):
        self.call("DELETE", address)

    def save(self, address, data, *headers):
        self.call("PUT", address, *headers, data=data)

    def create(self, address, data):
        self.save(address, data, "If-None-Match: *")

    def copy(self, source, target):
        self.save(target, b"", f"x-amz-copy-source: {source}")

    def copy_link(self, source, target, link):
        words = ["keel", "s3", "--json", "--keep-links", "--listen", "127.0.0.1:0"]
        with subprocess.Popen(words, stdout=subprocess.PIPE) as gateway:
            try:
                with mock.patch.dict(os.environ, json.loads(gateway.stdout.readline())["environment"]):
                    self.copy_folder(source, target, link)
            finally:
                gateway.kill()

    def listing(self, folder):
        (project, path), pages, token = folder.split("/", 1), "", ""
        while True:
            pages += (
                page := self.call("GET", f"{project}?{token}list-type=2&max-keys={self.page_keys}&prefix={path}%2F")
            )
            if not (found := re.search("<NextContinuationToken>(.*?)<", page)):
                return pages
            token = f"continuation-token={quote(found[1], safe='')}&"

    def clear(self, folder, meanwhile):
        listed = re.findall("<Key>(.*?)<.*?<ETag>(.*?)<", self.listing(folder))
        meanwhile()
        for key, tag in listed:
            self.call("DELETE", f"{folder.split('/')[0]}/{key}", f"If-Match: {html.unescape(tag)}")


class Multipart(S3):
    def save(self, address, data, *headers):
        upload = re.search("<UploadId>(.*?)<", self.call("POST", f"{address}?uploads="))[1]
        self.call("PUT", f"{address}?partNumber=1&uploadId={upload}", *headers, data=data)
        tag = re.search("<ETag>.*?</ETag>", self.call("GET", f"{address}?uploadId={upload}"))[0]
        parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>{tag}</Part></CompleteMultipartUpload>"
        self.call("POST", f"{address}?uploadId={upload}", data=parts.encode())

    def copy(self, source, target):
        self.save(target, b"", f"x-amz-copy-source: {source}")


class Visit:
    """The address in `KEEL_LINK`, which is to a folder at a project's top, as curl uses it."""

    def __init__(self, _):
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass

    def call(self, method, address, data=None):
        request = urllib.request.Request(os.environ["KEEL_LINK"] + address.split("/", 2)[2], data, method=method)
        try:
            with self.opener.open(request) as answer:
                return answer.read()
        except urllib.error.HTTPError as error:
            raise OSError(error.read().decode()) from None

    def read(self, address):
        return self.call("GET", address)

    def save(self, address, data):
        self.call("PUT", address, data)

    def delete(self, address):
        self.call("DELETE", address)

    def listing(self, folder):
        names = self.read(f"{folder}/").decode()
        if names.startswith("This link takes"):
            raise OSError(f"a drop box shows none: {names}")
        return names


class Web(Interface):
    """It makes the requests that the site's pages and script make."""

    # A page is one request.
    many = 3

    def __enter__(self):
        self.opener = urllib.request.build_opener(urllib.request.HTTPCookieProcessor(), urllib.request.ProxyHandler({}))
        with self.opener.open(os.environ["KEEL_WEB_URL"]) as projects:
            self.projects, self.shown = projects.url, {}
        return self

    def call(self, url, method="GET", data=None):
        return html.unescape(self.bytes_of(url, method, data).decode())

    def bytes_of(self, url, method="GET", data=None):
        request = urllib.request.Request(urljoin(self.projects, url), data, {"Sec-Fetch-Site": "same-origin"})
        request.method = method
        try:
            with self.opener.open(request) as answer:
                return answer.read()
        except urllib.error.HTTPError as error:
            raise OSError(error.read().decode()) from None

    def url(self, address, page="", **query):
        project, path = address.split("/", 1)
        # A page's changes name the project that it showed.
        if project not in self.shown:
            # A guest's first page has no changes.
            self.shown[project] = re.findall(r"[?&](id)=([^&]+)", self.call(f"{self.projects}/{project}"))[:1]
        return f"{self.projects}/{project}{page}?{urlencode(dict(self.shown[project], path=path, **query))}"

    def read(self, address):
        return self.bytes_of(self.url(address, "/content"))

    def delete(self, address):
        self.call(self.url(address, "/delete", latest=1), "POST", b"")

    def save(self, address, data):
        if "cannot see any" in self.call(self.url(address.rpartition("/")[0] + "/")):
            return self.call(self.url(address, "/content"), "PUT", data)
        latest = re.search(r'"latest":"(\d+)"', self.call(self.url(address, "/latest"), "POST", b'[{"name": ""}]'))[1]
        self.call(self.url(address, "/content", latest=latest), "PUT", data)

    def create(self, address, data):
        self.call(self.url(address, "/content", latest=0), "PUT", data)

    def restore(self, address, version, latest):
        self.call(self.url(address, "/restore", version=version, latest=latest), "POST", b"")

    def listing(self, folder):
        page = self.call(self.url(f"{folder}/"))
        if "Shared with you" in page:
            raise OSError(f"the page that says where else to look, since the user may not read this: {page}")
        return page

    def clear(self, folder, meanwhile=lambda: None):
        question = self.call(self.url(f"{folder}/", "/delete-folder"))
        if "keeps no old versions" in question:
            raise OSError(f"the user declines: {question}")
        meanwhile()
        self.call(re.search(r'action="([^"]*delete-folder[^"]*)"', question)[1], "POST", b"")


class Mount(Interface):
    def path(self, address):
        project, path = address.split("/", 1)
        if not (top := self.folder / f"{project}.mount").exists():
            words = ["keel", "mount", "--journals", self.folder / "journals", f"keel://{project}", top]
            mount = self.enter_context(subprocess.Popen(words))
            self.callback(subprocess.run, ["fusermount3", "-uz", top])
            self.callback(mount.kill)
            while not top.is_mount():
                assert mount.poll() is None
                time.sleep(0.05)
        return top / path

    def unmount(self, project):
        command("unmount", "--journals", self.folder / "journals", self.folder / f"{project}.mount")

    def save(self, address, data, mode="wb", meanwhile=lambda: None):
        self.path(address).parent.mkdir(exist_ok=True)
        with open(self.path(address), mode, buffering=0) as file:
            meanwhile()
            file.write(data)
            os.fsync(file.fileno())

    def create(self, address, data):
        self.save(address, data, "xb")

    def copy(self, source, target):
        """A program's copy is its own work, so this is the nearest that a mount does."""
        self.path(target).parent.mkdir()
        self.path(source).rename(self.path(target))
        self.unmount(source.split("/")[0])

    def listing(self, folder):
        return " ".join(os.listdir(self.path(folder)))


class Python(Interface):
    def __enter__(self):
        self.fs = fsspec.filesystem("keel", profile=os.environ["KEEL_HOME"], skip_instance_cache=True)
        return self

    def save(self, address, data):
        self.fs.pipe(address, data)

    def create(self, address, data):
        self.fs.pipe(address, data, mode="create")

    def read(self, address):
        return self.fs.cat_file(address)

    def delete(self, address):
        self.fs.rm(address)

    def copy(self, source, target):
        self.fs.copy(source, target)

    def copy_link(self, source, target, link):
        self.fs.copy(source, target, recursive=True)

    def upload(self, local, folder):
        self.fs.put(f"{local}/", folder, recursive=True)

    def download(self, folder, local):
        self.fs.get(f"{folder}/", str(local), recursive=True)

    def listing(self, folder):
        return " ".join(self.fs.glob(f"{folder}/*"))

    def clear(self, folder, meanwhile=lambda: None):
        async def list_and_wait(*args, entries=self.fs._entries, **kwargs):
            return [await entries(*args, **kwargs), meanwhile()][0]

        self.fs._entries = list_and_wait
        self.fs.rm(folder, recursive=True)
        del self.fs._entries


class Library(Interface):
    """The Rust library, through `keel.Project`, which passes each call on as it is."""

    def call(self, method, address, *args, **options):
        project, path = address.split("/", 1)
        return getattr(keel.Keel().project(project), method)(path, *args, **options)

    def save(self, address, data):
        self.call("write", address, data)

    def create(self, address, data):
        self.call("write", address, data, if_absent=True)

    def read(self, address):
        return self.call("read", address)

    def delete(self, address):
        self.call("remove", address)

    def copy(self, source, target):
        project, path = target.split("/", 1)
        keel.Keel().project(project).copy(self.call("open", source), path)

    def listing(self, folder):
        return " ".join(entry.path for entry in self.call("list", folder))
