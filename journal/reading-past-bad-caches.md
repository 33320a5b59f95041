# Reading past bad caches

**Decided:** a client judges a server by its record, and a secondary leaves a parent that habitually lags or skips blocks.
**Status:** holds, but the budget for hedges is superseded by [bounding a read](bounding-a-read.md). **Code:** `client/src/core/read/route.rs`, `reads/src/follow/parent.rs`.

**The problem.** Under `peak.toml` with `bad-caches.toml`, the worst p99 of plain reads was 508 ms, against a bar of 200.
Our guess was the client's budget for hedges: spent, it holds a read for up to a second.

A run of the lab mixes three attacks with the noise of its machines, so we first built `cargo xtask sim caches`. It puts one
fault at a time on the same place of every site's tree, under 800 reads and 50 saves a second, in virtual time.

**The guess was mostly wrong.** Dead, silent and forging secondaries cost next to nothing. The damage came from a *parent*
that replays: it drops half of what it owes its child. Readers caught it at once, and moved to that child. But the child stayed
with it for ever, since it never trailed by the 400 ms that we took for evidence. So every read that needed a newer header waited,
and four in five of all reads ended at the ring. A parent that is always 300 ms late did the same.

The worst of three seeds, in ms. "Before" is b7deccc. A wait is the p99 from 3 s after the fault, at the worst site with a member
and at the site without one, whose round trip to a member is up to 70.

| | before: waits | % from members | current after | now: waits | % from members | current after |
|---|---|---|---|---|---|---|
| no fault | 21, 102 | 0 | 0 | 8, 77 | 0 | 0 |
| the first follower dies | 22, 103 | 0 | 1,180 | 8, 77 | 0 | 1,360 |
| stalls | 22, 111 | 0 | 1,420 | 8, 77 | 0 | 1,360 |
| feeds 1.5 s late | 51, 104 | 0 | 1,340 | 9, 77 | 0 | 1,360 |
| feeds 300 ms late | 393, 456 | 87 | never | 9, 77 | 0 | 1,280 |
| lies | 21, 105 | 0 | 0 | 9, 77 | 0 | 0 |
| replays | 49, 346 | 79 | never | 9, 77 | 0 | 800 |
| both followers go silent | 4, 106 | 87 | 0 | 8, 76 | 6 | 0 |
| both replay | 4, 194 | 99 | 0 | 9, 77 | 7 | 0 |
| both feed 300 ms late | 46, 456 | 87 | 0 | 47, 377 | 24 | 0 |
| two members stall | 231, 245 | 0 | 1,400 | 181, 97 | 0 | 1,440 |
| two members feed 300 ms late | 21, 572 | 25 | never | 54, 98 | 25 | 2,020 |
| two members lie | 206, 117 | 0 | 2,860 | 206, 96 | 0 | 3,100 |
| two members replay | 657, 526 | 0 | never | 231, 199 | 0 | 2,200 |
| every secondary goes silent | 4, 184 | 100 | 0 | 4, 73 | 100 | 0 |
| every secondary restarts empty | 21, 101 | 0 | 2,120 | 8, 77 | 0 | 1,060 |

On separate machines the 508 became 121, in a run whose worst p99 was 109 before any fault.

## What we changed

1. **A server is judged by its record** (7537f08). It used to be passed over after four misses in a row, and one answer cleared
   it, so a server that dropped every other question kept its place. Now a miss costs what sixteen answers earn, which is also the
   price of a hedge: no server can keep its place while it drains the budget. Alone, this left the two bad rows at 345 and 404.
2. **A parent that habitually trails or skips is left** (b2dfc1d). One sighting of it 100 ms behind starts a probation, and a second
   ends it. We did not just lower the limit from 400 to 100, since one slow moment of a site's member would then move the site to a
   far one. Four gaps in its pushes shun it for a minute. A shun of 2 s was tried first: the parent looked current between gaps, so
   its child went back, and trailed again as late as 14 s after the fault. For the same reason, a parent
   that trails just after a gap gets the long shun too.
3. **Reads go to a spare, not the member, once the followers have failed for 2 s.** The member came first so that a hiccup starts no
   copy. But nothing ever came after it, and the ring carried those sites for good.
4. **A mute secondary is asked, but not waited for.** We found this one in the lab. Under `quiet.toml`, with both of a site's
   secondaries silent, its p99 stayed at 550. A lab there reads a ring five times a second, so one probe in 4 s is one read in twenty.
5. **A secondary's pulls have the same budget and the same record** as a client's reads. Before, a slowdown of all members sent every
   pull on to the next one.

## The tail when nothing is wrong

With no fault, the trial's p99 was 21 ms, where the network costs under 4. Those were reads by a user who had just saved. The user holds
the certificate, the member pushes at most every 20 ms, and the secondary must hold the read until then. In `peak.toml` the users of the
busiest projects save several times a second each, so we reckon that about 3% of reads are of this kind.

| option | |
|---|---|
| push more often | Each certificate costs every site signature checks, and only the saver's site is in a hurry. Not built. |
| read from the member after a save | Its answer raises the reader's floor again, so a busy reader would never get back. Not built. |
| the secondary asks its member to hurry | 21 became 8. Kept. |

A held read also starts its pull at once, which took the site without a member from 102 to 77.

The first version of the hurry made things far worse: 140. The regular push followed the hurried one with no blocks in it, the simulator
let it overtake, and the child took that for a sign that it had to copy. A child is now pushed only what it has not had.

On separate machines the p99 at peak was still 43, with the echo itself 16 late. What is left seems to be the pull from the member: at
a lighter load it was 30 to 32 with pulls and 9 [with none](pushing-or-pulling-content.md). Pulled content travelled on the bulk lane, which
keeps the kernel's BBR, and BBR [all but stops for 2% of the time](overload-and-pacing.md). Small content now goes on the lane of batches.
That is a guess from those two facts; it has not been measured.

## The last two rows

The table above is of the code before this section. Two of its rows missed, and now none does.

**Both followers feeding 300 ms late: 377 became 185.** At the site with no member, a late read went to the second follower, which
was as slow. So the first one's late answer always won, and nothing counted against it. Counting a late answer as a miss would scatter
a site's reads in any general slowdown, so we did not build that. Now a late read at such a site goes straight to the nearest member.
That gave 207. The rest was a double count: the slack was learnt from waits that included the fetch, which is allowed for by itself.

**Two lying members: 3.1 s became none.** We had guessed that a follower left the liar as merely slow, and tried it again. A trace
did show that, and we mended it twice: a lie about anything now moves a server's rings off the liar, and a current follower asks a second candidate for parent before it copies. The figure stayed at 3.1. What it measured was the *ring*: a liar claimed to be alone in a later view,
and two seconds on the others changed view to fetch it, which left 400 ms between two headers. A member that was lately caught lying is
no longer fetched. Remembering that for each ring alone mended two seeds of three, and for the whole server all.

A liar that forges nothing else can still cause that pause, ever more seldom. The trial would then blame the followers, since it
compares the stamps of headers. Such a gap between headers is also why "two members stall" now reads 2.3 s; we did not find what makes it.

## A secondary's memory

With a limit of 100 MB, `small-cache.toml` took 132. The shares of the limit added up to more than all of it, the recent blocks
had 32 MiB for each ring, and nothing was set aside for the program itself. But the largest part was none of those: the allocator asks
for huge pages, and with only those turned off it took 96, for 0.93 cores against 0.83 in one noisy run each. So a secondary with under
512 MiB does without them, and the shares now add up (`server/src/memory.rs`).

Side by side at `--load 0.4`, 109 MB became 83, with the same waits. At the full load on a machine that could carry neither, 137 became
107. So it is a budget and not yet a guarantee. We think that the rest is in the queues whose bounds are fixed, and did not look.
