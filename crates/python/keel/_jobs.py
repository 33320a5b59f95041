"""A job that is given to a pool of threads in an exception's handler counts as a part of that handler.

So it is in `finally: await to_thread(lambda: file.close())`. Python tells the job nothing, so this wraps `submit`.
"""

import concurrent.futures
import contextlib
import functools
import itertools
import sys
import threading
from collections.abc import Callable
from typing import Any, NamedTuple


class Job(NamedTuple):
    failure: BaseException
    submitted: int


_running = threading.local()
_moments = itertools.count()


def now() -> int:
    return next(_moments)


def current() -> Job | None:
    """This thread's job, if a handler has submitted it."""
    return getattr(_running, "job", None)


def take_over() -> None:
    # Once Python has begun to exit, pools can be neither imported nor used.
    with contextlib.suppress(RuntimeError):
        theirs: Callable[..., Any] = concurrent.futures.ThreadPoolExecutor.submit

        @functools.wraps(theirs)
        def submit(pool: Any, call: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
            job = current() if (failure := sys.exception()) is None else Job(failure, now())
            # A pool of interpreters pickles its jobs, and shares no file with them.
            if job is None or type(pool).__module__ == "concurrent.futures.interpreter":
                return theirs(pool, call, *args, **kwargs)
            return theirs(pool, functools.partial(_run, job, call), *args, **kwargs)

        concurrent.futures.ThreadPoolExecutor.submit = submit  # type: ignore[method-assign]


def _run(job: Job, call: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    _running.job = job
    try:
        return call(*args, **kwargs)
    finally:
        _running.job = None
