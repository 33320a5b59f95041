"""A page shows one moment, and acts only on the versions that it showed."""

import threading
from concurrent.futures import ThreadPoolExecutor

from test_mishaps import visit


def test_a_long_folder_shows_all_of_a_publication_or_none(cluster, browser, project, tmp_path):
    for number in range(4000):
        (tmp_path / f"m{number}").touch()
    stop, size = threading.Event(), 0

    def publish():
        nonlocal size
        size = size % 900 + 1
        for name in ["a-data", "z-data"]:
            (tmp_path / name).write_bytes(bytes(size))
        cluster.keel("publish", "--yes", tmp_path, f"keel://{project}/set")

    def keep_publishing():
        while not stop.is_set():
            publish()

    publish()
    with ThreadPoolExecutor() as pool:
        publisher = pool.submit(keep_publishing)
        try:
            for _ in range(40):
                visit(browser, project, "?path=set/&name=-data")
                first, last = (browser.text(f"tbody tr:nth-child({row}) .number") for row in [1, 2])
                assert first and first == last
        finally:
            stop.set()
    publisher.result()
