"""A small piece of real work for each tool. Each checks the bytes that it gets back."""

import numpy
import pyarrow
import pyarrow.dataset
import pyarrow.fs
import pytest
import s3fs
import zarr

from harness import MIB, noise

FILES = {"empty": b"", "notes/a b+é.txt": b"hello", "runs/1/small": noise(70_000), "runs/big": noise(11 * MIB)}


def write_tree(folder):
    for name, body in FILES.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(body)
    return folder


def read_tree(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def with_aws(user, place, folder):
    user.run("aws", "s3", "sync", write_tree(folder / "up"), f"s3://{place}/first")
    user.run("aws", "s3", "mv", "--recursive", f"s3://{place}/first", f"s3://{place}/moved")
    user.run("aws", "s3", "sync", f"s3://{place}", folder / "down")
    assert read_tree(folder / "down") == {f"moved/{name}": body for name, body in FILES.items()}


def with_rclone(user, place, folder):
    def rclone(*words):
        trust = ["--ca-cert", authority] if (authority := user.environment.get("AWS_CA_BUNDLE")) else []
        user.run("rclone", "--retries", "1", "--s3-upload-cutoff", "6M", *trust, *words)

    remote = f":s3,provider=Other,env_auth,endpoint='{user.url}':{place}"
    rclone("sync", write_tree(folder / "up"), remote)
    (folder / "up/empty").unlink()
    (folder / "up/runs/1/small").touch()
    rclone("sync", folder / "up", remote)
    rclone("check", folder / "up", remote)
    rclone("sync", remote, folder / "down")
    assert read_tree(folder / "down") == read_tree(folder / "up")


def with_zarr(user, place, _):
    client = dict(endpoint_url=user.url, region_name="keel", verify=user.environment.get("AWS_CA_BUNDLE"))
    options = dict(key=user.key[0], secret=user.key[1], client_kwargs=client)
    data = numpy.random.default_rng(0).random((200, 300))
    group = zarr.open_group(f"s3://{place}/ocean.zarr", mode="w", storage_options=options)
    group.create_array("heat", shape=data.shape, chunks=(100, 100), dtype=data.dtype)[:] = data
    again = zarr.open_group(f"s3://{place}/ocean.zarr", mode="r", storage_options=options)
    assert (again["heat"][:] == data).all()

    files = s3fs.S3FileSystem(**options)
    files.pipe_file(f"{place}/lock", b"mine", mode="create")
    with pytest.raises(FileExistsError):
        files.pipe_file(f"{place}/lock", b"yours", mode="create")
    assert files.cat_file(f"{place}/lock", start=1, end=3) == b"in"
    files.rm(place, recursive=True)
    assert files.find(place) == []


def with_pyarrow(user, place, _):
    files = pyarrow.fs.S3FileSystem(
        access_key=user.key[0],
        secret_key=user.key[1],
        region="keel",
        endpoint_override=user.url,
        tls_ca_file_path=user.environment.get("AWS_CA_BUNDLE"),
    )
    table = pyarrow.table({"year": [2025, 2026] * 500, "heat": numpy.arange(1000.0)})
    pyarrow.dataset.write_dataset(table, place, filesystem=files, format="parquet", partitioning=["year"])
    back = pyarrow.dataset.dataset(place, filesystem=files, partitioning=["year"]).to_table()
    assert sorted(back["heat"].to_pylist()) == table["heat"].to_pylist()
    with files.open_output_stream(f"{place}/big") as stream:
        stream.write(FILES["runs/big"][:-1])
        stream.write(FILES["runs/big"][-1:])
    assert files.open_input_file(f"{place}/big").read() == FILES["runs/big"]


ALL = [with_aws, with_rclone, with_zarr, with_pyarrow]
