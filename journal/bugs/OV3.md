# OV3: a gateway that was short of cores stays slow long after they are back

**State:** open

## How it showed

A model found it. Other programs crowded the core of one site's gateways for 14 s. Over 20 s later, a plain read took 1.6 to 2.3 s, against 11 ms before, and about half of that site's saves were refused. It showed in five runs of seven, and needs a load near the core's limit. It breaks P700, P772 and P779.

## Cause

Nothing bounds a client's open reads. Replies wait unread in its own sockets, and `HedgedRequest::advance` takes that for the servers' lateness. Every read then hedges, and costs about three answers, so the client stays behind. By reading, its delay in writing also makes its stamps late, so members give it a rate.

## Fix

None has been tried. A client should bound what is open, and let the rest wait unsent for a short time.

## Tests

`audit/bugs/OV3.py`, which is expected to fail. It needs eight idle cores. It has not been run in full since its rig became `noisy_lab.py`.
