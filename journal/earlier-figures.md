# Earlier figures

**Decided:** `docs/understand/benchmarks.md` gives only the latest figures. This page keeps those of earlier commits, with the commands that made them.
**Status:** superseded where [the benchmarks](../docs/understand/benchmarks.md) have the same work. It is still the only record of large files, of operations, and of the comparison with other systems.
**Code:** `lab/` measured them all.

Times are in ms. *Excess* is a small save's wait less what the network alone costs. *Worst* is the p99 of the worst home or client site. The sections after the first
predate the present transport and policy for leaders, and their links lost no packets and had no limit.

## The first runs on real links

Sixteen virtual machines: at each of eight sites a primary of 8 cores, and one machine for its secondaries and users. The round trips are
those of `tidewater.toml`, through tunnels that use the machines' own cores. Each figure is one run of 10 to 50 s, and the same code can
differ by half between runs. The commands are those of [the section below](#on-separate-machines). No run with a whole history broke a promise.

**With packets of 1,500 bytes.** The code is within a few commits of `e8c2fe0`, and so lacks the pacer's last changes. Loss was set on
everything that a machine sends, within its site too. The tunnels carry only about 700 Mbit/s of such packets.

| work | bar | measured | |
|---|---|---|---|
| `one-ring.toml`, 0.1% lost, 1,000 saves/s | wait: 80 ms at the median, 125 at p99 | 84 and 131 ms | missed |
| the same, 3,000 saves/s | the same | 110 and 152 ms | missed |
| 1% lost, 1,000 saves/s | p99 300 ms | 203 ms | met |
| `quiet.toml`, 0.1% lost | worst excess 150 ms; reads' p99 25 ms | 115 ms; 16 ms, and 27 at the worst site | met |
| half of `peak.toml`, on the links of `campus.toml` | worst excess 100 ms, for the whole peak | 103 ms, and one leader replaced in the preload. The whole peak overloaded the tunnels, and collapsed | not shown |
| `bulk-copy.toml`, 500 Mbit/s | 60% of 10.4 MB/s; others' p99 excess 200 ms | 8.0 MB/s; 57 ms; no leader replaced | met |
| the same, 100 Mbit/s, twice | 60% of 2.1 MB/s; 200 ms | 1.2 MB/s beside the others' 1.3; 194 and 204 ms; no leader replaced | nearly |
| 1,000 saves/s for 10 s on 100 Mbit/s, which holds 370 | 80% of the best; no leader replaced | 359 saves/s; none; all answered | met |
| `step.toml`, its first 2 s | p99 excess 300 ms | 347 ms | missed |
| the busiest primary's link drops to 100 Mbit/s with 1% lost | its rings move within 5 s, and stay | two rings moved, each once, within about 2 s | met |
| two slow leaders, at 0.4 of the peak on `campus.toml`, from 3 s on | worst excess 400 ms; no wait over 2 s | 315 ms; longest excess 532 ms | met |
| two that imitate a full link | the same | 265 ms; 598 ms | met |
| two that fill their own links | the same | 1,570 ms; 2,227 ms. After 5 s, about 450 ms | missed |

**With packets of 60,000 bytes,** which hide most of what loss and slow start cost. The code is within a few commits of `26adf0f`.

| work | bar | measured | `02c861d` | |
|---|---|---|---|---|
| `peak.toml`: excess at the median, and worst | 15 and 40 ms | 28 and 86 ms | 31 and 71; 37 and 100 | missed |
| its plain reads beside a member: median, p99 | 2 and 15 ms | 4.2 and 28 ms | 3.9 and 25; 2.4 and 20 | missed |
| its cores: primaries, secondaries, clients | 6, 3.5, 4.5 | 14.7, 9.6, 11.0 | 14.1, 8.7, 10.2 | missed, and worse |
| `peak.toml` on the links of `campus.toml` | carried; worst excess 100 ms | carried; 86 ms; no leader replaced | | met |
| `peak.toml` and `stampede.toml`, 12,000 separate clients | recovery in 10 s | 6.6 s; all answered | | met |
| the same on the links of `campus.toml` | | **no recovery**: reads filled the primaries' links | | missed |
| 1,000 saves/s for 48 s on 100 Mbit/s | no leader replaced | 14 replaced, and 140 to 255 saves/s for 20 s; then 370 saves/s | | missed |
| `bulk-copy.toml`, 100 Mbit/s | others' p99 excess 200 ms | 253 ms; no leader replaced | | missed |
| `one-ring.toml`, primaries on 4 cores, twice | wait: 75 ms at the median, 90 at p99 | 90 and 115 ms; 84 and 138 ms | | missed |
| the highest load on 4 cores, for 12 s | 25,000 saves/s | 15,000, at 100 and 219 ms. Offered 20,000, an earlier build answered 12,800 | | missed |
| 20,000 saves/s of 1 KiB on 8 cores, for 10 s | 40,000 saves/s | all answered; excess 42 ms at the median, 494 at p99 | 15,500 answered | missed |
| `peak-updates.toml` at 15,000 a second | 25,000 a second | 14,400 answered; p99 excess 2.5 s | | missed |

On the same four cores, etcd 3.7 held 10,000 writes of 4 KiB a second for 12 s, at 66 ms and 435 ms, and failed a fifth of 15,000. Its first
run, at 5,000 a second just after its start, failed most writes; we did not find why. It had stock TCP settings.

### Against the code before it, on one machine

`02c861d` and `c48cc25` took turns on an otherwise idle machine of 32 cores, three runs each. Every run kept every promise. Times are in ms.

| work | figure | `02c861d` | `c48cc25` |
|---|---|---|---|
| `bulk-copy.toml` for 15 s, at 100 Mbit/s with packets of 1,500 bytes | the copy's saves a second | 107, 101, 112 | 211, 206, 200 |
| | other users' p99 excess | 1,489, 1,098, 1,259 | 208, 199, 197 |
| | median excess of all saves, the copy's included | 233, 123, 180 | **486, 358, 392** |
| | leaders replaced | 11, 10, 11 | 0, 0, 0 |
| `one-ring.toml` for 8 s, offered 25,000 saves a second | saves answered a second | 14,237, 13,874, 14,227 | 24,394, 21,887, 24,541 |
| | p99 excess | 11,915, 11,129, 10,283 | 780, 2,427, 669 |
| `peak.toml` for 30 s, which takes about 29 of the cores | median excess | 80, 75, 66 | 78, 73, 70 |
| | p99 excess | 192, 176, 148 | **253, 210, 203** |
| | p99 of plain reads beside a member | 75, 83, 70 | **117, 112, 94** |
| | runs that were carried | 3 | **2** |
| no load | cores of all primaries | 0.63, 0.68, 0.66 | 0.53, 0.62, 0.50 |

Bold figures are worse than before. We have not found why the peak's slowest saves and reads became slower. Secondaries and clients use about 5% more processor time, on a machine that is nearly full.

## On separate machines

Fifteen virtual machines of 8 cores: at each site a primary, and one for its secondaries and users, but Singapore's shared one.
Their links were delayed to the round trips of `tidewater.toml` by tunnels, which use the machines' own cores; the kernels had no
netem, and stock TCP settings. We first replaced the machines of Boston's and Bergen's primaries, whose hosts were so starved that an idle sync took 8 ms.
It then took 0.8 to 2.6 everywhere, so some of the gain over earlier figures may be the machines'.

The code is `5dd1106`. A figure in brackets is from `a95e4ff`, a little older, on the same machines. *Echo* is how late a bare echo
between the sites ran at p99. **It rose from under 10 to between 20 and 90 during the later runs**, and waits rose with it. No bar has been moved for that.
We blame the hosts: run back to back at the end, the short peak had a median excess of 46 on the older code (worst 132, echo 76), up
from 31, and 49 on the newer (worst 166, echo 23).
All 41 runs were checked against every promise, and every operation was answered, but for those of users at the site that the flood kills.

```text
keel-lab run WORK --wan none --hosts hosts --me NAME --start-at UNIX_TIME --remove-data    # on each machine
keel-lab check node*/ --clock-slack-ms 50
keel-lab report node*/ --clock-slack-ms 50 --from-s 13                                     # --from-s and --until-s for a window
```

`WORK` is the row's files from `lab/workloads/`, and `--set duration_s=` its seconds. Peak with another file, `all-fresh.toml` and the short peak add
`--set files=40000 --set warmup_s=6`. `one-ring.toml` adds `--set files=16000 --set warmup_s=3`, and its primaries run under `taskset -c 0-3`.
The censors are `--set 'fault=[{at_s=3,do="censor",target={role="leader",count=2}}]'`, and likewise for `equivocate`.

### Saves

| work | bar | measured | echo | |
|---|---|---|---|---|
| `peak.toml`, 30 s, twice | excess: median 20, worst 50 | carried; 25, worst 89; and 26, worst 64. Their p99s were 74 and 55 | 7, 9 | missed |
| | no leader replaced | none in the second. In the first, two rings replaced theirs during the preload, and took 55 s to go back | | in part |
| a short peak, 15 s | | 73, worst 199 (31, worst 66) | 37 (9) | missed |
| `quiet.toml`, 15 s, twice | median excess 12 | 9.8 and 11.7 (9.6) | 8, 59 (6) | met |
| with `cluster.sync_ms=5` | 30 | 29 | 6 | met, narrowly |
| `one-ring.toml`, 30 s | wait: median 80, p99 110 | 77, 121 | 7 | p99 missed |
| the same, `--load 3`, 10 s | 15,000 a second held | not held: 9,300 a second answered (12,700), and waits grew to 7.8 s (7.2) | 24 (7) | missed |
| `--load 2`, 30 s | | the highest held: 10,000 a second, at a wait of 86, 160 | 23 | |
| `--load 4`, 10 s | 90% of the highest load held; bounded memory | 9,900 a second (11,800); every save answered, within 11 s; no leader replaced; 406 MB (462). Fairness was not measured | 20 (5) | met |
| peak + `slow-signer.toml`, 15 s | carried; worst 400 | median 157, worst 203 (195); no leader replaced | 7 (6) | met, for 15 s |
| peak + `slow-leader.toml`, 30 s | from 3 s on, worst 400; no wait over 2 s | carried; worst 170 (156); longest wait 813 (810). Over the whole run, worst 455 (443) | 8 (4) | met |
| quiet + two censors, 15 s | the same | p99 184 (72); longest wait 2,728 (1,030), as the attack began | 70 (2) | second missed |
| quiet + two that equivocate, 15 s | the same | worst 225 (93); longest wait 534 (506) | 49 (3) | met |
| peak + `lost-leaders.toml`, 24 s | stall 1 s; home within a minute | killed 619 (631), paused 693 (729); home in 4 to 7 s | 5 (6) | met |
| peak + `flood.toml`, 38 s | stall 2 s; from 5 s on, worst wait 600 | 801 (802); 328 (323). One ring changed leader seven times in the 9 s after the loss, in both runs | 4 (4) | met |
| `one-project.toml`, 30 s | p99 excess 60 before the burst | 73 (85) | 29 (10) | missed |
| | the burst lands in 10 s; no leader replaced | longest wait 6.5 s (6.9); none | | met |
| | other users' p99 excess 200 | 478 (337) in the 10 s from the burst's start | | missed |
| quiet + `big-files.toml` | worst 100; no leader replaced | worst 97, at `8a65568`; see [Large files](#large-files) | 23 | met, narrowly |
| a primary's cost at peak | 1.5 cores, 1 GiB | 1.6 on average, 2.2 at most; 685 MB | | first missed |
| `quiet.toml --load 0`, 10 s | 3% of a core | 8.9% (7.8%) on average, 18% (11%) at most | | missed |

### Reads

| work | bar | measured | echo | |
|---|---|---|---|---|
| `peak.toml`, 30 s, twice, with a member at the site | median 5, p99 25 | 2.1, 19; and 2.3, 21. The worst p99 was 36 and 32 | 7, 9 | met |
| without one, less a round trip | p99 40 | 9 and 11 | | met |
| fresh reads | median 40 over the limit; worst wait 350 | 25, 282; and 26, 283 | | met |
| spread | p99 200 | 178 and 180 | | met |
| those four in the short peak | | 3.6, 59; 56; 45, 350; 232 (2.4, 16; 16; 27, 297; 185) | 37 (9) | missed with the echo late |
| `all-fresh.toml`, 15 s, against the short peak | carried; primaries' CPU grows 20% at most | 11.3 cores in all, against 11.5 (12.1 against 13.0). Saves' p99 excess 274 (51) | 45 (6) | CPU met; carried only with the echo on time |
| quiet + `many-secondaries.toml`, 15 s, against 16 | 20% more bytes, CPU and p99 | 32.0 against 31.3 MB/s (31.5, 31.3); 4.9 against 5.7 cores (5.7, 5.6); p99 excess 86, against 27 and 115 (24, 32) | 38, against 8 and 59 (3, 6) | met where the echoes match |
| peak + `bad-caches.toml`, 28 s | no read fails; worst 200 | none; 281 (77) from 8 s, 249 (81) from 23 s, and 279 (74) before any fault | 40 (6) | missed with the echo late, faults or none |
| peak + `empty-caches.toml`, 20 s | saves' worst excess 150 | 192 (87) in the 10 s after the restart, and 181 (102) before it. No read failed | 86 (20) | missed with the echo late |

The other rows were measured on one crowded machine, where counts hold and waits do not, or in the simulator's virtual time.

```sh
keel-lab run lab/workloads/cold-file.toml --remove-data
keel-lab run lab/workloads/one-cache.toml --set duration_s=10 --remove-data
keel-lab run lab/workloads/small-cache.toml --remove-data
keel-lab run lab/workloads/small-cache.toml --set cluster.secondary_memory_bytes=100000000 --remove-data
keel-lab run lab/workloads/quiet.toml lab/workloads/lost-caches.toml --set duration_s=15 --remove-data
keel-lab run lab/workloads/quiet.toml lab/workloads/bad-parents.toml --set duration_s=28 --remove-data
keel-lab run lab/workloads/quiet.toml lab/workloads/cut-off-site.toml --load 0.3 --set duration_s=20 --set max_stale_s=60 --remove-data
cargo run --release -- demo -- cargo run --release -p keel-client --example read_cost
cargo xtask sim caches
```

| work | bar | measured | |
|---|---|---|---|
| a parent dies, stalls or feeds slowly | current in 3 s | simulator: 1.3 to 2.3 s, whether a secondary or a member. One that replays, 1.6 s; one that lies, at once. `bad-parents.toml`: no read failed, but four operations did in a run with the echo 3 s late | met |
| every secondary of a site lies, or is gone | its users still read | `lost-caches.toml`: no read failed. Simulator: p99 4, and 73 at a site with no member | met |
| 30,000 reads/s of one cold file of 1 MiB | sent about once a site | the primaries sent 9 MB more than when idle, for 8 sites. With the echo 18 late, 25 MB: late reads turn to the member | met |
| a secondary's cost | 25,000 reads/s a core | 25,000 took 0.49 of a core, and 86 MB | met |
| its memory | within the operator's limit | at most 279 MB at peak, of 1 GiB. Over 330 MB of files, 119 MB of 200; and 83 of 100, at `--load 0.4`. Starved of cores and seconds behind, 83, 93 and 107 of 100: [some buffers are not scaled](../docs/run/operations.md) | in part |
| the client's cost | 40 µs a read | 25 µs with 16 at once. One at a time, with a sleep and a wake-up for each, 110 | met when busy |
| a site is cut off | serves what it holds | with `max_stale_s = 60` it answered at once for the rings that it has a member of. With 5, reads waited, or failed with "holds only what is 6.6 s old" | met |

[The journal](reading-past-bad-caches.md) has the simulator's table.

## Operations

The move and the restart are single runs of `ee3c78d` on 15 separate machines, under **half** of `peak.toml`: 2,500 updates and
30,000 reads a second. Every operation was answered, and every promise kept. These commands make the same runs on one machine:

```sh
keel-lab run lab/workloads/peak.toml --load 0.5 --set files=40000 --set warmup_s=4 --set duration_s=28 \
    -- sh -c 'sleep 5; keel admin drain lisbon --yes --key $KEEL_HOME/administrator.key'
keel-lab report run/ --from-s 5 --until-s 24
keel-lab run lab/workloads/peak.toml lab/workloads/rolling-restart.toml --load 0.5 --set files=40000 --set warmup_s=4 --set duration_s=57
```

| work | bar | measured | |
|---|---|---|---|
| a site is drained: 11 seats and 370 MB, in 18 s | worst p99 excess 150 | 90 over the move; 210 in its worst 5 s; stall 471 | met, for a small move |
| all 24 servers are restarted | stall 500 | 525. The slowest small save took 658, and the slowest fresh read 797 | missed; not run again since [two changes](changing-the-view.md#a-leader-that-gives-way-sends-its-requests-ahead) |
| 30 minutes of overwrites: disk | twice the live data | 1,250 MiB live and 4,360 written over it: at most 1,771, and 1,439 to 1,657 from the tenth minute | met |
| the same: memory | flat | 183 to 273 MiB after 10 minutes, 229 to 274 after 22, and 229 to 281 after 29 | level only from minute 22 |

The overwrites ran on one machine, with every default, and with the data in memory. They are of small and of large files,
which keep old versions for 10 s. The build was `35342e9`. No save failed. Two members gained 40 to 50 MiB before they levelled off, and
one had 333 MiB at minute 30, when the run reads every file back.
[The journal](expiring-and-collecting.md#measured) has more runs.

```sh
cargo build --release -p keel-cli -p keel-client --bins --example churn
export PATH="$PWD/target/release:$PWD/target/release/examples:$PATH"
keel demo --dir churned -- sh -c 'churn 10000 32 40 30 & churn 800 1200 1 30; wait' &
while sleep 60 && kill -0 $!; do du -sm churned/servers/boston-primary/data; ps -o rss= "$(cat churned/servers/boston-primary/server.pid)"; done
```

[operations.md](../docs/run/operations.md) was followed on eight separate machines, with `keel` alone and two of three administrators
signing on different machines: found seven sites, invite a user, add a site, rebalance, split a project, retire a site, restart three
primaries, and revoke. That took 46 s, and none of the user's 87 saves failed. Those machines did not run systemd, so the unit has only
been through `systemd-analyze verify`.

## Attacks and overload

[The table of saves](#saves) has these on separate machines. Here each is one run on one machine, at about `903c68a`.

```sh
P="lab/workloads/peak.toml --set files=30000 --set warmup_s=4 --remove-data"
keel-lab run $P lab/workloads/slow-leader.toml --set duration_s=25 && keel-lab report run --from-s 13
keel-lab run lab/workloads/one-project.toml --set duration_s=30 --set warmup_s=2 --remove-data
keel-lab run lab/workloads/one-ring.toml --load 8 --set duration_s=10 --set warmup_s=2 --set files=16000 --remove-data
```

| work | bar | measured | |
|---|---|---|---|
| slow leader, from 3 s on | worst 400; no wait over 2 s | p99 347, worst 413 (3,133 before); longest wait 2,061, as the attack began | missed |
| `one-project.toml` | p99 60; burst in 10 s; others 200; none replaced | 28 to 33; 2.3 s; 122 in the worst 5 s; none | met |
| 40,000 a second on one ring | 90% of the highest load held | 16,000 to 19,400 a second, every save answered, no leader replaced, 452 MB. The highest held was not measured there | in part |

The other attacks are measured in the simulator, by `cargo xtask sim trials`. With the present policy it misses some bars, such as one seed
of six for leaders that are slow by 200 ms. [The journal](a-leader-on-a-full-link.md) has its table.

## On one machine, against the baseline

The whole cluster and its load on one 32-core virtual machine that ran nothing else, with `--wan builtin`. The baseline
`680981b` and `8995310` took turns, three times each. Each cell has the three runs' excess.

```sh
cargo build --release -p keel-lab
export PATH="$PWD/target/release:$PATH"
keel-lab run lab/workloads/quiet.toml --set duration_s=8 --remove-data
keel-lab run lab/workloads/one-ring.toml --set duration_s=8 --set warmup_s=3 --set files=16000 --remove-data
keel-lab run lab/workloads/peak.toml --set duration_s=10 --set warmup_s=4 --set files=40000 --remove-data
```

| | baseline: median | p99 | now: median | p99 | bar | |
|---|---|---|---|---|---|---|
| `quiet.toml` | 10.1, 10.7, 10.3 | 19.3, 17.1, 16.1 | 7.2, 7.4, 7.6 | 10.5, 11.1, 11.1 | median 12 | met |
| `one-ring.toml` | 18.3, 18.4, 17.6 | 32.8, 27.0, 24.8 | 10.8, 11.4, 12.0 | 16.4, 17.3, 18.5 | 14 and 44, which are waits of 80 and 110 | met |
| `peak.toml` | 16,702; 4,058; 2,999 | 23,874; 8,039; 6,860 | 104, 75, 58 | 295, 181, 294 | p99 250, to be carried | one run of three |
| the same, with `--any-core` | | | 126, 119, 91 | 481, 354, 269 | | missed |

The lab now [holds each site to its own cores](sharing-one-machines-cores.md), which is no gain of Keel's, so the last row is
the fair one to set beside the baseline. At peak the baseline replaced 52, 32 and 29 leaders, and its first run left 288,453 operations
unanswered. The six later runs answered everything, and replaced one leader in all. The host took 1 to 16 core-seconds from each run of `peak.toml`.

### The whole peak

**One machine carried `peak.toml` in one run of three, and narrowly.** Every operation was answered in all three, but in the first two the
waits grew. The run takes 26 to 27 of the 32 cores. These figures and the rest are from a second such machine, also at `8995310`.

```sh
keel-lab run lab/workloads/peak.toml --set duration_s=30 --remove-data
```

| | bar | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| carried | yes | no | no | yes |
| excess: median, p99, worst | p99 250; on separate machines, median 20 and worst 50 | 95, 353, 608 | 151, 393, 674 | 79, 249, 412 |
| leaders replaced | none | 0 | 1 | 1 |
| plain reads with a member at the site: median, p99 | 5, 25 | 10.1, 119 | 14.9, 198 | 8.3, 155 |
| without one, less a round trip: p99 | 40 | 93 | 244 | 50 |
| fresh reads: median over the limit, worst wait | 40, 350 | 68, 689 | 104, 888 | 60, 839 |
| spread: p99 | 200 | 831 | 386 | 554 |
| the busiest primary's cores; the largest's MB | 1.5; 1 GiB | 1.65; 673 | 1.58; 678 | 1.59; 683 |
| cores of all primaries, secondaries and clients | | 11.7, 7.6, 8.1 | 10.6, 7.1, 8.1 | 11.0, 7.4, 8.2 |
| MB of the largest secondary, and of the clients | | 372, 890 | 420, 900 | 427, 899 |
| the echo's lateness: p99 | | 12.6 | 15.6 | 9.3 |
| core-seconds that the host took | | 11 | 57 | 8 |

### Attacks, slow disks and load

Each row is one run, and so is each point of the plot: 5 s of `one-ring.toml`, with `--load` 0.2, 1, 2, 3, 4 and 8.

```sh
P="lab/workloads/peak.toml --set files=40000 --set warmup_s=4 --remove-data"
R="lab/workloads/one-ring.toml --set files=16000 --set warmup_s=2 --remove-data"
keel-lab run $P lab/workloads/slow-signer.toml --set duration_s=15
keel-lab run $P lab/workloads/slow-leader.toml --set duration_s=25 && keel-lab report run --from-s 13
keel-lab run lab/workloads/quiet.toml --set duration_s=8 --set cluster.sync_ms=5 --remove-data
keel-lab run lab/workloads/quiet.toml --set duration_s=8 --load 0 --remove-data
keel-lab run $R --load 3 --set duration_s=30
keel-lab run $R --load 8 --set duration_s=5
```

| work | bar | measured | |
|---|---|---|---|
| peak + `slow-signer.toml` | worst 400 | median 192, p99 281, worst 321; no leader replaced | met, for 15 s |
| peak + `slow-leader.toml`, from 3 s on | worst 400; no wait over 2 s | p99 542, worst 927; longest wait 1,410. The host took 17 core-seconds | first missed |
| `quiet.toml`, `sync_ms = 5` | median 30 | 24.0 | met |
| an idle primary | 3% of a core | 6.6% on average, 9% at most | missed |
| 15,000 a second on one ring, for 30 s | held | held; wait 90 at the median and 110 at p99 | met |
| 40,000 a second on one ring | 90% of the highest load held | the report counts 6,886 a second within the 5 s. All 200,558 saves were answered, the slowest after 12.5 s; no leader replaced; 367 MB | not shown |

![Wait against load](wait-against-load.svg)

At 20,000 a second the wait was 112 at the median and 209 at p99. That load was not tried for 30 s. The count at 40,000 leaves out
the warm-up's saves, which were still queued, so it understates what the ring did; [an earlier run](#attacks-and-overload) gave 16,000 or more.

## Large files

`keel-lab large` pipes 2 GB of unique bytes into `keel cp` in Boston, and reads them abroad with `keel cat`, cold and then warm.
It times the disks and plain TCP streams in the same run. Rates are in MB/s, and include the start of the process.

```sh
cargo build --release -p keel-lab -p keel-cli
target/release/keel-lab large --set faults_tolerated=1 --megabytes 500
```

On separate machines, give each the same command, with a [hosts file](../docs/inside/lab.md#several-machines) and its own name:

```text
keel-lab large --wan none --hosts hosts --me NAME                                            # run A
keel-lab large --wan none --hosts hosts --me NAME --set faults_tolerated=1 --abroad tokyo    # runs B and C
keel-lab run lab/workloads/quiet.toml lab/workloads/big-files.toml \
    --wan none --hosts hosts --me NAME --start-at UNIX_TIME
```

These runs were made on fifteen machines like those above. Their disks took 1,500 to 1,800, so the path is always the slower.
Unless a row says otherwise, the code is that of `7da4c16`, or close to it. Both runs B were cut off by our time limit before the warm read ended. Run C moved 1 GB,
with the members' windows deaf to queueing.

| work | bar | measured | |
|---|---|---|---|
| a 2 GB save, f = 2 (A) | 60% of eight streams | 77 of 112: 68% | met |
| the same, f = 1 (B, B, C) | | 67 of 155: 43%; 73 of 182: 40%; 86 of 157: 55% | missed |
| a cold read in Singapore, from Tokyo (A) | 60% of eight streams | 199 of 246: 81% | met, but within Asia |
| a cold read in Tokyo, from Seattle (B, B, C) | | 125 of 220: 57%; 105 of 221: 48%; 77 of 226: 34% | missed |
| a warm read from another machine of the site (C) | 60% of one stream | 138 of 94: 147% | met, on a slow link |
| a warm read from a cache on the reader's machine (A) | | 1,031 of 4,113: 25% | missed |
| a 1 MB save over a small one, f = 2 (A) | 184 ms | 205 | missed |
| the same, f = 1 (B, B, C) | 136 ms | 133, 124, 135 | met |
| quiet + `big-files.toml`, the whole 60 s, at `8a65568` | worst p99 excess 100 | worst 97; p99 49; the echo 23 late at p99 | met, narrowly |
| | no leader replaced | none | met |
| bytes on a member's disk, all folders | 1.1 times the file | 1.009 to 1.010 for 2 GB, 1.018 for 1 GB | met |
| the client's memory | 256 MiB | 173 at most | met |

In Tokyo the bytes also crossed from the cache's machine to the reader's, where one stream carried only 94.

With `big-files.toml`, earlier runs gave 197, 219 and 212. Then `8a4f6b0` kept content within a site from queueing in front of votes:
runs of 22 s gave 154 without it and 69 with it. The rates above have not been measured again since. On one machine, with `--wan builtin` and runs of 12 to 20 s:

| quiet + `big-files.toml` | worst p99 excess (bar 100) | leaders replaced |
|---|---|---|
| folders in memory | 19 | none |
| folders on one disk | 36 and 32; 102 at a load average of 170 | none |
| Boston's primary behind a link of 1 Gbit/s, before and after that change | 119 and 125; then 72 and 64 | none |

A member that passes chunks on 500 ms late (`slow_relay`) makes a save of 600 MB take 6.2 s in place of 3.9. Two that are 1 s late make it 17.
[The journal](moving-large-files.md#going-round-a-slow-member) has the rest.

On one busy machine, with `--wan builtin`, f = 1 and the folders in memory (`--out /dev/shm/run`):

| | |
|---|---|
| 10 GB of unique bytes (`--megabytes 10000`) | saved in 28 s, and read cold in 25 s |
| its memory, in MiB | the client 164 to save and 187 to read; members 198 to 292 (167 to 230 for 1.5 GB); the cache 292 |
| on a member's disk | 1.003 times the file |
| a 1 MB save over a small one | 74 to 81 ms; the bar is 136 |
| a warm read, against one loopback stream | 48% at best (1,537 of 3,194), and 15% at worst, with a load average over 90 |
| eight warm reads of 600 MB at once | 3.7 s; 20 s before `6045690` |

### Many bytes

These are single runs on one idle machine of 32 cores, with the servers' folders in memory. None has been made on separate machines.

```sh
keel-lab large --set faults_tolerated=1 --set cluster.secondaries_per_site=1 --abroad tokyo --out /dev/shm/run \
    --wan packets --set network.primary_mbit_s=2000 --set network.mtu=9000
keel-lab run lab/workloads/file-server.toml --load 0.1 --set files=8000 --set duration_s=20 --set warmup_s=5 --set cache_share=1.0 \
    --set cluster.secondaries_per_site=1 --out /dev/shm/run --remove-data    # takes 35 GB of memory
keel-lab run lab/workloads/many-large-files.toml --topology lab/four-sites.toml --load 0.4 --set files=32 --set duration_s=12 \
    --set cluster.secondaries_per_site=1 --out /dev/shm/run --remove-data    # takes 45 GB
```

| work | bar | measured | |
|---|---|---|---|
| a 2 GB save at f = 1, over real TCP and links of 2 Gbit/s | 60% of eight streams | 162 of 229 MB/s: 71% | met |
| a cold read of it in Tokyo, from Seattle | 60% of eight streams | 171 of 216 MB/s: 79% | met |
| a warm read from a cache on the reader's machine | 60% of one stream | 1,093 of 2,692 MB/s: 41% | missed |
| a tenth of `file-server.toml`: 87 MB/s saved and 855 MB/s read | small saves' worst p99 excess 150 ms | 41 ms | met, at a tenth |
| | small reads beside a member, p99 50 ms | 24 ms; 41 at the worst site | met, at a tenth |
| | no backlog of large saves | median 332 ms, p99 1,103 ms; all answered | met, for 20 s |
| `many-large-files.toml`, with four primaries and four secondaries | 1 GB/s saved and 10 GB/s read, on enough machines | 268 MB/s and 2,025 MB/s, of 400 and 4,000 offered | not shown |
| nine million overwrites of 6 KiB, at 3,950 a second, on a crowded machine | twice the live data | 1.5 to 2.05 times for 31 minutes, on members that kept up; **12 times on one that fell behind** | [missed](expiring-and-collecting.md#at-the-peaks-rate) |

## Beside other systems

The work of `one-ring.toml` at 5,000 a second, on separate machines. The others were measured before Keel was written, on
machines of 4 cores.

| | liars tolerated | wait: median, p99 | highest load held | stall, leader paused |
|---|---|---|---|---|
| Keel | 1 of 4 | 77, 121 on 4 cores | 10,000 | 0.7 s, at peak with f = 2 |
| BFT-SMaRt, unsigned requests | 1 of 4 | 219, 528 | 5,000 | 6.2 s |
| CometBFT | 1 of 4 | not held | 3,000 | 2.0 s |
| etcd | none | 51, 70 | 10,000 | 1.3 s |

Our core is set beside commonware's, row by row, in [the journal](a-leader-must-earn-its-place.md). In the simulator it
wins three rows, draws two, and loses one: it takes 1.2 to 1.9 s to replace a slow leader, against 0.9. Its CPU for each block
was not measured.

## The baseline, as first measured

The commit whose subject begins `Baseline:` is the first version on which `quiet.toml` passed, before any
work on speed. Later versions are measured against it. It is `680981b`.

```sh
git checkout 680981b && cargo build --release -p keel-lab
target/release/keel-lab run lab/workloads/quiet.toml --remove-data
target/release/keel-lab run lab/workloads/one-ring.toml --remove-data
target/release/keel-lab run lab/workloads/peak.toml --set duration_s=30 --remove-data
```

## `c5beee9` against `5d71dd81`, on one machine

The two took turns on an otherwise idle machine of 32 cores, three runs each. Every run kept every promise, and replaced no leader.

| work | figure | `c5beee9` | `5d71dd81` |
|---|---|---|---|
| `quiet.toml` for 8 s | median excess, ms | 8.4, 7.9, 7.8 | 8.4, 7.9, 8.1 |
| `one-ring.toml` for 8 s, offered 25,000 saves a second | goodput, MB/s | 74, 99, 83 | 94, 87, 86 |
| `peak.toml` for 30 s | p99 excess, ms | 609, 597, 595 | 258, 255, 604 |
| | cores of the primaries | 12.5, 12.3, 12.1 | 11.4, 11.4, 11.4 |
| | runs that were carried | 0 | 0 |
| | seconds for which the host kept the cores waiting | 18, 9, 9 | 6, 4, 26 |

Only the primaries' cores differ beyond doubt. The two better peaks were also the runs that the host disturbed least.

## What did the fixes of correctness cost?

These are [the fixes](bugs/README.md). This table compares `308ffa30`, before them, with `b88a380d`, which has all but KH1a's. Each ran three times, in turn, on one idle machine with 32 cores.
A figure is the median run, and then the range. On a quiet day a small save takes about 0.3 ms more, and a plain read 0.1 ms. The other differences are within the first commit's ranges. Large files, moves of seats, restarts and recoveries were not timed here, and the bugs' files say what became slower there.
The largest such cost is [K33b](bugs/K33b.md)'s: over a long path, one large transfer through a gateway took about 1.4 times as long.

| | before | after |
|---|---|---|
| a quiet day: median excess | 7.8 ms (7.7 to 7.8) | 8.0 ms (8.0 to 8.4) |
| a quiet day: p99 excess | 11.5 ms (11.2 to 14.4) | 11.7 ms (11.4 to 12.3) |
| a quiet day: median wait for a plain read | 1.35 ms (1.34 to 1.36) | 1.43 ms (1.42 to 1.46) |
| a quiet day: p99 wait for a plain read | 3.3 ms (3.3 to 4.2) | 3.4 ms (3.4 to 3.5) |
| one ring, 15,000 saves a second: median wait | 86 ms (85 to 89) | 88 ms (87 to 89) |
| one ring, 15,000 saves a second: p99 wait | 100 ms (99 to 140) | 108 ms (103 to 108) |
| processor time of both runs | 464 s (458 to 491) | 478 s (459 to 481) |

The runs are `quiet` and `ring-15000` of `lab/bench.toml`.
