# One verdict

**Decided:** one function makes the status, for the command, its metrics and the cluster's page. A ring is well only if it has just answered a request from this machine.
**Status:** holds. **Code:** `admin/src/status.rs`, `admin/src/liveness.rs`.

## The problem

The status was calm unless one of its known troubles matched, and there were four lists of those. The command added four checks to the common ones, the page three, and the metrics none. `/health` had its own.
So wrong clocks ([AD4](bugs/AD4.md)), an unfinished recovery ([AD6](bugs/AD6.md)) and a secondary with no header ([AD9](bugs/AD9.md)) each passed for well somewhere.

## Options

| question | option | verdict |
|---|---|---|
| Which rings get a test request? | Those with an absent member | What we had. Members that all vote can still refuse everyone. |
| | All, for `recover` too | An operator whose own clock is wrong would be offered the recovery of every ring, which cures nothing. |
| | **All for the status, and as before for `recover`** | Chosen. |
| The test fails, and other requests are decided | The ring is well | What we had. Servers with one wrong time answer each other's requests. |
| | The ring has stopped | It would page in any overload, since the test may have a stranger's share. |
| | **It needs attention, and has stopped if its clocks explain it** | Chosen. No failed test leaves exit code 0. |
| A server's own troubles | The status runs all of `/health` | Any server that is joining a ring would need attention, and each member's trouble would be said twice. |
| | **Both share the rule on headers** | Chosen. That was the one that differed. |
| A repair that does not come | Report a seat that has outlasted `--replace-after` | Only the catalog's balancer knows since when a server is silent, and the operator would learn it an hour late. |
| | **Report at once that no primary could take the seat, and why** | Chosen. It does not see a primary that is backing off after a failure. |

**A wrong guess:** that a request which changes nothing leaves nothing. Its outcome raised the floors of the operator's profile in every ring, so after a recovery `keel accept-loss` needed rings that she had never used.
A test of recoveries caught that. The request is now sent with a copy of her floors.

## What is left

The test request is no save. It has no content, and needs no right, so it shows nothing of one project's quota or of uploads.
