#!/usr/bin/env python3
# marks: strict; needs: root
# A balancer sends a request again after it has lost the answer, and pyarrow's one delete applies twice. Nothing
# forks. --control sends it once.
from demo import control, enter
from gateway import sh, verdict
from proxy import start_proxy

enter()


def fault(request, forward):
    answer = forward(request)
    if request.startswith(b"DELETE /demo/result"):
        sh("echo newer | keel cp --if-absent - keel://demo/result")
        if not control:
            answer = forward(request)
    return answer


sh("echo old | keel cp - keel://demo/result")
start_proxy(fault)().delete_file("demo/result")
print(sh("keel log keel://demo/result"))
verdict(sh("keel cat keel://demo/result", check=False)[0] == 3)
