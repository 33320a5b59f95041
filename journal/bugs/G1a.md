# G1a: beside a stranger's flood, an enrolled user can wait among the strangers

**State:** fixed

## How it showed

In the check of the promises, one stranger made about 100 connections a second to each server, and left 15 signed requests on each. Two things got no answer, which breaks promise P39.

- An enrolled user's saves without the right ended as unknown after 30 s, and were not refused.
- Once, while seats moved, a member's fresh `ls` failed after 10 s. Plain `ls` and `log` often took 3 s. Members' saves and downloads took about a second at most.

`docs/understand/guarantees.md` admits that thousands of connections a second delay new commands. It also says that an enrolled user is no stranger.

## Cause

By reading, a server recognises a user only when it answers a read, or takes part of an upload from someone who may write. A connection whose first messages are refused, declined or held uses up its 2 ms as a newcomer, and then waits in the strangers' line.
A read of a page does not even get those 2 ms: it is costly, so it joins that line at once, before its delegation is looked at. Only updates and uploads were preceded by an introduction.
The failed `ls` was not reproduced, so which of the two it met is a guess.

## Fix

A client now introduces its user before a read of a project's page too. Letting pages in as newcomers was rejected, since each stranger's connection could then buy one.
In one run of the probe with each client, on a loaded machine, `ls --max-stale` took 2.9 to 5.6 s before, and 0.6 to 1.6 s after. The other commands took 1 to 2.5 s in both.

A server now also looks an introduced user up in its copy of the catalog. So an enrolled user is known even if she has no right in the project, or the server cannot answer for its ring.
And a client introduces its user before a page of the catalog, even one that it reads anonymously. The script that showed the bug then had all three saves refused at once, beside 8,000 connections of a stranger.

## Cost

One more small read at each server that is asked for pages, and one more lookup for each introduction. The bug cost time, and no answer was wrong.

## Tests

`updates::a_server_is_told_who_reads_before_it_is_asked_for_a_page` and `..._of_the_catalog` in `client/tests/core`, and `serving::an_enrolled_user_is_known_by_her_introduction_though_she_has_no_right` in `reads/tests/reads`.
`an_enrolled_user_without_the_right_is_refused_beside_a_strangers_flood` in `cli/tests/cluster/hostile_clients` runs the flood against real servers.
The planted bugs are `introduction-left-out-of-listings`, `introduction-left-out-of-the-catalogs-pages` and `introduction-needs-a-right`. The probe `flooded` in `audit/promise-check` prints the times of listings.

## Limits

A client is a stranger until it has shown a user, as `docs/understand/guarantees.md` says. That includes a command which only reads the catalog anonymously, and any client of a server that has no current copy of the catalog or of the ring.
