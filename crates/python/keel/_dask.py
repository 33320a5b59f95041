"""Fails a task of Dask's that drops a file, since its program may run on another machine.

Dask has no hook that can fail a task. So this wraps the call that takes a task's outcome, but only in a worker that
has dropped a file.
"""

import functools
import math
import sys
from collections.abc import Callable
from typing import Any

# It is asked at the task's end, and gives the error to raise, if any.
Check = Callable[[], Exception | None]


def current_task() -> Callable[[Check], None] | None:
    """The way to add a check to the task that this thread is running."""
    state: Any = getattr(sys.modules.get("distributed.utils"), "thread_state", None)
    if (worker := getattr(state, "execution_state", {}).get("worker")) is None or not hasattr(state, "key"):
        return None
    # A task's attempts share its key, and each has a higher number.
    attempt = getattr(worker.state.tasks.get(state.key), "run_id", math.inf)
    return functools.partial(_add_check, worker, state.key, attempt)


def _add_check(worker: Any, key: object, attempt: float, check: Check) -> None:
    checks: dict[object, list[tuple[float, Check]]] = vars(worker).setdefault("_keels_checks", {})
    checks.setdefault(key, []).append((attempt, check))
    worker.handle_stimulus = functools.partial(_handle, worker)


def _handle(worker: Any, *events: Any) -> None:
    type(worker).handle_stimulus(worker, *(_checked(worker._keels_checks, event) for event in events))


def _checked(checks: dict[object, list[tuple[float, Check]]], event: Any) -> Any:
    kinds: Any = sys.modules["distributed.worker_state_machine"]
    if not isinstance(event, kinds.ExecuteSuccessEvent | kinds.ExecuteFailureEvent):
        return event
    errors = [error for attempt, check in checks.pop(event.key, []) if attempt >= event.run_id and (error := check())]
    if not errors or isinstance(event, kinds.ExecuteFailureEvent):
        return event
    same = {name: getattr(event, name) for name in ("key", "run_id", "start", "stop", "stimulus_id")}
    return kinds.ExecuteFailureEvent.from_exception(errors[0], **same)
