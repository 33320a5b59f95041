#!/usr/bin/env python3
# marks: strict; needs: root
# A balancer sends pyarrow's delete again after a newer save, and pyarrow gets an error in place of the first success.
# --control sends it once.
from demo import control, enter
from gateway import sh, verdict
from proxy import start_proxy

enter()


def fault(request, forward):
    answer = forward(request)
    if request.startswith(b"DELETE /demo/result") and b"attempt=1" in request:
        sh("echo newer | keel cp --if-absent - keel://demo/result")
        if not control:
            answer = forward(request)
    return answer


sh("echo old | keel cp - keel://demo/result")
try:
    failure = start_proxy(fault)().delete_file("demo/result")
except OSError as error:
    failure = error
print(failure, sh("keel log keel://demo/result"))
assert sh("keel cat keel://demo/result") == "newer\n"
verdict(failure is not None)
