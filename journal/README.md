# The journal

Why Keel is built as it is. Each entry opens with what was decided, whether that still holds, and where the code is, under `crates/`.
Then come the problem, the options, the figures, and our wrong guesses. Those are of the day on which the entry was written, and [docs/understand/benchmarks.md](../docs/understand/benchmarks.md) has the current ones.
Language models wrote every entry, and made every review and check that one reports.

**Agreement**
- [Our own agreement core](own-agreement-core.md): the engines that we weighed first
- [Changing the view](changing-the-view.md): one message for every reason to move
- [A leader must earn its place](a-leader-must-earn-its-place.md): holding a slow one to what the network costs
- [Overload and pacing](overload-and-pacing.md): why honest leaders were deposed (both superseded by the next)
- [A leader on a full link](a-leader-on-a-full-link.md): witnesses, retries by id, and a window sized by delay
- [Pacing by what TCP delivers](pacing-by-what-tcp-delivers.md): why real links deposed leaders, and each mechanism switched off in turn
- [A room for each sender](a-room-for-each-sender.md): why a flood is not read, and why noise kept a rate on
- [One fair rate](one-fair-rate.md): why every member names it, what stamps can prove, and the first second of a crowd
- [Credit](credit.md): one model in place of the timers between a caller and a block
- [Crowds and floods](crowds-and-floods.md): evicted newcomers, turns charged for a lost core, why a crowd is not refused, and a window that feeds itself
- [An overloaded narrow link](an-overloaded-narrow-link.md): a loss that was a timeout, and why a slower pacer made each save dearer
- [A long overload](a-long-overload.md): why each new leader failed in turn, and what padding shows of a link
- [A flat profile](a-flat-profile.md): why a round of work left the peak's cost alone, and code in huge pages
- [A guided build](a-guided-build.md): training on the lab's load, and why the counts are easily ignored
- [Late acknowledgements](late-acknowledgements.md): fewer packets for votes, and why the pacer cannot bear them
- [One tick](one-tick.md): how far apart blocks, syncs, signatures and timers are
- [One deadline for a leader](one-deadline.md): measured delay with no cap, and late blocks that get fewer
- [Leaving a leader](leaving-a-leader.md): resigning, doubts, and couriers for new clients
- [Two slow leaders](two-slow-leaders.md): what a second witness costs, a deadline for proposals, and refused saves
- [One scheduler for a link](one-scheduler-for-a-link.md): bulk goes last, and why reads stayed slow after a pause
- [One busy ring](one-busy-ring.md): what bounds it, and what several cores can do for a serial chain
- [Tests that a change of format flipped](tests-that-a-format-flipped.md): a third complaint that waited, and rounds that gained nothing
- [Safety apart from liveness](safety-apart-from-liveness.md): what is in `pbft/`, and what is not

**Members and keys**
- [Formats that can change](formats-that-can-change.md): rulesets, and new fields in bytes that are signed for good
- [Opening level 4](opening-level-4.md): pinning 0.3.0, and what its clients cannot verify
- [A second reading of level 4](second-reading-of-level-4.md): each changed test and rule, and the promises that the manual narrowed
- [One level for the cluster](one-level.md): upgrades site by site, room that old clients can skip, and one turn to stop
- [A release that anyone can repeat](a-release-that-anyone-can-repeat.md): equal sums, the guided build that they cost, and alerts from one site
- [Seats and recovery](seats-and-recovery.md): new members, with a quorum or without
- [Every recovery begins an era](eras.md): why no version's number is used again
- [A floor names a term](terms.md): telling a user of any lost save, with no catalog and no extra round trip
- [Finding a user by name](finding-a-user-by-name.md): a copy of the users, which the feed keeps current
- [Circles of imports](circles-of-imports.md): what moved, and what is left
- [A profile has no lock](profile-without-a-lock.md): merging files in place of `flock`
- [Resuming on evidence](resuming-on-evidence.md): followers, and no timer, show that old disks are old
- [The highest era wins](the-highest-era-wins.md): epochs that leap, and saves that are set aside
- [A review of eras, terms and restores](review-of-histories.md): six faults that a model-made review found
- [Restarting and moving under load](restarting-and-moving-under-load.md): what users feel of it
- [Splitting a ring](splitting-a-ring.md): a handover with two successors
- [Balancing without an operator](balancing-without-an-operator.md): who decides a move, when any server may lie about its load
- [Placing by load](placing-by-load.md): a policy that nobody signs, one group before the next, and a boundary of one character
- [Splits with leave](splits-with-leave.md): no project is cut unasked, and a ring's size is what its projects use
- [Several primaries on a machine](several-primaries-on-a-machine.md): one line and one command, and a process for each
- [Importing from the catalog](importing-from-the-catalog.md): how a ring learns of a project
- [Giving up a key, and what a stolen ring can reach](giving-up-a-key.md): a lost vote reaches every ring, and a ring's word only that ring
- [Judging a ring by its certificates](judging-a-ring.md): `status`, `recover`, and jobs that end
- [One verdict](one-verdict.md): a status that must be earned by a request, and is the same everywhere
- [Changing a whole project](changing-a-whole-project.md): settings, removal and new owners, when it spans rings
- [Closing a project](closing-a-project.md) in place of erasing it, and restoring it under another name
- [Keys that are stolen later](keys-that-are-stolen-later.md): past members and retired administrators
- [Signers and servers keep what ends a power](kept-orders.md): why an unfinished change counts, and what could not be deleted
- [A change of administrators needs a confirmation](confirmed-rotations.md): why a nomination cannot be withdrawn
- [Reconciling after a loss](reconciling-after-a-loss.md): provisional epochs, and seven runs that broke the first rule
- [Confirming members after a loss](confirming-members.md): why a recovery closes its projects, and who opens them
- [Changes that outlive their command](changes-that-outlive-their-command.md): a log in the deciding ring, and a watermark in each other
- [Dividing a quota](dividing-a-quota.md): a recount by the first ring, in place of shares that clients computed
- [A review of quotas, names and old blocks](a-review-of-quotas-and-names.md): six faults where two features meet, and 8,689 blocks replayed
- [Groups, caps, and a folder at a moment](groups-and-caps.md): where a membership lives, and a quota that no owner can raise

**Reads and clients**
- [The mount](the-mount.md): a journal that is only appended to, exact conditions, and a new inode for each version
- [The order of a mount's saves](the-order-of-a-mounts-saves.md): one line of closes, and requests that name the one before
- [A review of the mount](review-of-the-mount.md): seven faults that a model-made review found, and a way to get pending bytes out
- [The basis of an overwrite](the-basis-of-an-overwrite.md): when a mount keeps a colleague's version as a copy
- [One small library](one-small-library.md): open files, a cache, and one fresh round for a job
- [One door](one-door.md): plans, consent, and the rules that moved out of the interfaces
- [Guards](guards.md): the ring checks what an update used to read first
- [Leases](leases.md): locks are kept in the ring, which checks them on moves and on their holders' saves
- [One budget for a gateway](one-budget-for-a-gateway.md): the gateways on the library, and downloads that never wait for memory
- [Serving outsiders](serving-outsiders.md): a public gateway, and what tokens and certificates would have leaked
- [Python, and jobs](python.md): surviving a fork, `keel run`, and hashing outside the lock
- [Closing saves](closing-saves.md): why Python no longer guesses whether a program has failed
- [A listing answers lookups](a-listing-answers-lookups.md): only at the floor, and why two reading jobs stay slower than plain S3
- [The trees of secondaries](the-trees-of-secondaries.md): who follows whom
- [A secondary is a cache](a-secondary-is-a-cache.md): partial maps, and why one secondary at each site still replays
- [Pushing or pulling content](pushing-or-pulling-content.md): we built both
- [Fresh reads without proofs](fresh-reads-without-proofs.md): what a member attests
- [When a client stops waiting](when-a-client-stops-waiting.md), and [reading past bad caches](reading-past-bad-caches.md)
- [Renaming files](renaming-files.md): one request, and what that did to the collector
- [A snapshot is a name for a height](snapshots-are-heights.md), and [publishing in one block](publishing-in-one-block.md)
- [Bounding a read](bounding-a-read.md): tokens, doubling waits, and no exemption
- [Reading when cut off](reading-when-cut-off.md): a stranded member, the newest provable state, and one rule for retries
- [A stampede](a-stampede.md): 12,000 clients after a pause or a restart, and which mechanisms are missed
- [Pacing answers to reads](pacing-answers-to-reads.md): readers get the room that votes and pushes leave
- [Fresh reads at the site's member](fresh-reads-at-the-member.md): slower pushes, and links that were cold
- [Reads on a shared loop](reads-on-a-shared-loop.md): try without waiting, and what a read still costs
- [Rings with no project](rings-with-no-project.md): they rest, and groups do not fill in turn
- [An idle cluster](an-idle-cluster.md): what balancing and heartbeats cost where nothing happens
- [Abridged answers](abridged-answers.md): a read names what its client holds
- [Moving large files](moving-large-files.md): one uplink, seven members
- [Pushing every chunk](pushing-every-chunk.md): a tree while it is quicker, and windows that outlive files
- [What a saved gigabyte costs](a-saved-gigabyte.md): one copy fewer, and a flat profile
- [A new process](a-new-process.md): receipts by errand, and an upload of one part
- [Syncing a folder](syncing-a-folder.md): which side changed, and links that lead outside
- [Never a last copy](never-a-last-copy.md): a sync that guesses nothing, and keeps what it replaces
- [Links that leave the folder](links-that-leave-the-folder.md): which of them a download makes, and what an upload says
- [Asking first](asking-first.md): before a command erases, empties or replaces, and units that people misread
- [A person's devices](devices.md): keys that prove whose they are, and what a recovery does to them
- [Grants](grants.md): rights that end, one folder for a guest whose answers are countersigned, and links
- [A lab's site](a-labs-site.md): signing in, links in a browser, and 300 people at once
- [Whose a key, a name or an account is](whose-a-key-is.md): ties in the catalog, a sign-out that holds, and a site that repeats lost removals
- [The catalog's guests](the-catalogs-guests.md): what a key that is not enrolled may learn, and proofs that show no neighbours
- [Rights that end](rights-that-end.md): a recovery key that can only add an owner, and a new key after a revocation
- [Private projects](private-projects.md): keys that no server vouches for, and the attack on the design
- [S3 as tools expect it](s3-as-tools-expect-it.md): why rclone was slow, and who pays for an MD5
- [S3 beside Keel's own programs](s3-beside-keel.md): folder markers, modes, history, mistyped buckets and long copies
- [No false calm](no-false-calm.md): an alert that one server could silence, and a page that said "All is well"
- [Following links](following-links.md): a link is read as its file or not at all, and why not one to a folder
- [A bucket in the host name](a-bucket-in-the-host-name.md): why an unknown name is refused
- [The S3 gateway](the-s3-gateway.md): why the ring, and not the gateway, keeps the rules of versions, uploads and retries
- [A site in the browser](a-site-in-the-browser.md): a cookie on a shared machine, and a binary that installs anywhere

**The disk**
- [The Merkle map](the-merkle-map.md), and [the map on disk](the-map-on-disk.md): how wide a node is, and where it is kept
- [A map larger than memory](a-map-larger-than-memory.md): dry runs on other threads, only while the disk is cold
- [Long listings](long-listings.md): parts of 10,000, and comparing two folders as they stream
- [Building large states](building-large-states.md): 100 million aged files with no request, and how like real ones they are
- [A user's own projects](own-projects.md): f+1 members name them, and why no proof or index in the catalog does
- [Bulk changes](bulk-changes.md): deletes by the 256, erasing a project whole, and what keeps `rm -r` from its target
- [One budget for memory](one-budget-for-memory.md): what the allocator keeps, caches that give way, and places on disk
- [The store](the-store.md), and [one file for a vote](one-file-for-a-vote.md): what a sync waits for
- [Copying a state](copying-a-state.md): when the descent may stop, and when a chunk is given up
- [Disks that seek](disks-that-seek.md): one bounded share for background reads, tables for packs, and the memory of checkpoints
- [One refill](one-refill.md): fetching a member's content from all the others
- [Content folders, and a cache that lasts](content-folders.md): an unmounted disk is not an empty one
- [Remembering that content is whole](remembering-whole-content.md): a mark at each checkpoint, and a check of the blocks since
- [Lost bytes](lost-bytes.md): what all servers deny holds up no drain, recovery or collection
- [Replaying from disk](replaying-from-disk.md): an hour of final blocks, and one copy for an empty member
- [Settling a split](settling-a-split.md): totals that count each file once, and quiet blocks for upkeep
- [Catching up with a busy ring](catching-up-with-a-busy-ring.md): ranges of blocks, oldest first, each with a certificate
- [Repeated chunks](repeated-chunks.md): a megabyte that describes gigabytes
- [Collecting abandoned uploads](collecting-abandoned-uploads.md), and [expiring versions](expiring-and-collecting.md): getting space back
- [Finding lost data](finding-lost-data.md): members challenge each other

**Speed and size**
- [Links, lanes and threads](links-lanes-and-threads.md): a vote never waits behind anything
- [Long passes](long-passes.md): runs that failed on a busy host, a write halfway, and the causes of the missed targets
- [A primary's cost](a-primarys-cost.md): what handing work to other threads cost, a flatter tick, and hashing in lanes
- [One loop for each server](one-loop.md): passes in place of tasks and mailboxes, with every guard kept
- [What a secondary costs](cold-caches.md): cold caches, joined pushes, and a longer rest that went in, out and in again
- [TCP or QUIC](tcp-or-quic.md): we built both, and the tail came from BBR's pauses and from slow start
- [Who may send a message, and who pays for it](who-pays-for-a-message.md): admission, accounts and floods
- The cost in CPU of [the servers](the-servers-cpu.md), of [the load](what-the-load-costs.md), and of [both at peak](work-that-fills-the-machine.md)
- [More saves from each core](more-saves-from-each-core.md): workers, signatures checked in runs, and shared replies
- [Where the peak's cores go](where-the-peaks-cores-go.md): the cost by cause, and one write for a sync's votes
- [Sharing one machine's cores](sharing-one-machines-cores.md): it was not the disk
- [A busy project, and many rings](a-busy-project-and-many-rings.md): why one project starved, what a burst waits for, and larger blocks when cores are short
- [Growing the cluster](growing-the-cluster.md): what grew with it after all
- [The figures of 0.3](figures-of-0-3.md): failures cost less, the peak costs the same, and a burst every 4 s
- [On separate machines](on-separate-machines.md): the questions that one machine left open, and what limits each answer
- [A fence ends with its epoch](one-rule-fewer-for-recovery.md): a rule that a later one had made idle
- [Chains that do not grow](chains-that-do-not-grow.md): orders in handovers, anchors, and pages

**How we know**
- [The simulator](the-simulator.md), and [an honest opponent](an-honest-opponent.md) to put in it
- [Finite links and processors](finite-links-and-processors.md) in the simulator, and [forging any message](forging-any-message.md)
- [Writing the protocol down](writing-the-protocol-down.md): a model of every rule, and the hole that the argument found
- [The field's own words](the-fields-own-words.md): what was renamed, with the old names that earlier commits use
- [A test for every rule](a-test-for-every-rule.md): planted bugs
- [The lab's load](the-labs-load.md), and [judging its history](judging-a-history.md)
- [Links like real ones](links-like-real-ones.md): real packets on one machine, and the collapses that they show
- [A model of the commands](a-model-of-the-commands.md): the real binary, killed at random, while rings split and move
- [The independent check](the-independent-check.md): every promise, by models that wrote none of the code
- [A short check](a-short-check.md): cores for each cluster, and one outside checker
- [One build for all tests](one-build-for-all-tests.md): shared features, and what a commit no longer compiles
- [Where the time goes](where-the-time-goes.md): the peak on 24 machines, by phase, by stage and by what each machine did
- [Checking beyond the assumptions](checking-beyond-the-assumptions.md): runs that lose saves, a number with no era, and a last copy
- [Checking mounts, snapshots and the new loop](checking-mounts-and-the-new-loop.md): a removed draft, a slow change of leader, and logs that tell their own history
- [Checking shortages](checking-shortages.md): saves that are told "not saved", a watch in conflict with itself, and starved runs
- [Checking the whole](checking-the-whole.md): a rest of two hours, a slow read behind a firewall, and cases for the promises that had no rule
- [Judging the checker's adaptations](judging-the-adaptations.md): three that no promise allowed, and a limit that went back
- [Judging the tests that were changed](judging-changed-tests.md): four that were as strict, and four that were not
- [Host names, and the cluster's file](host-names.md): look-ups, where a server listens, and what `admin init` refuses
- [A review of the tools](review-of-the-tools.md): links that changed hands, markers, and old lines that failed for no gain
- [A review of the server](review-of-the-server.md): a stale table, and tests that had stopped catching their bugs
- [A review of snapshots, jobs and the Python package](review-of-snapshots-and-python.md): a snapshot under the old rules, and text files that were saved in part
- [The long campaigns](long-campaigns.md): seeds, fuzzers, and planted bugs in one build
- [Seeds on the new designs](seeds-on-the-new-designs.md): 12,880 storms, and an announcement that a leader could leave out
- [What the storms of restores found](storms-of-restores.md): a forgotten certificate, and a runbook step that lost saves
- [A log that lapses](a-log-that-lapses.md): why a quorum that was given up confirms nothing, and what `recover` waits for
- [Older bytes](older-bytes.md): what a member keeps while it lacks any file's latest version, and why it no longer asks what replaced what
- [Salvaging a folder](salvaging-a-folder.md): reading a backup that no server can start on
- [Versions without bytes](versions-without-bytes.md): what a listed version proves after a recovery
- [A feed without a log](a-feed-without-a-log.md): following changes by the map's serial numbers, and two holes that a model found
- [Holding a watcher's read](holding-a-watchers-read.md): one shared round every two seconds
- [Mending the measure](mending-the-measure.md): stamps for the delay line, the load's threads, and a save's stages
- [A review of epochs](review-of-epochs.md): the wait of rule R2, wrong ages, and why rule F2 can stay deleted
- [A review of uploads](review-of-uploads.md): pushes, errands, and the tests that changed with them
- [A sync that goes on](sync-watch.md): rounds of changed names, growing files, and a million jobs at once
- [One pass, at once](one-pass-at-once.md): bundles end the guesses at a marker's order, and where they cannot
- [One moment](one-moment.md): a plain copy of a folder in which jobs are running
- [Read once, stage last](read-once-stage-last.md): a pass uploads first, so that its bundle is short and cheap to repeat
- [A database is one thing](a-database-is-one-thing.md): when a file and its logs were read in one state
- [A sync in steps](a-sync-in-steps.md): millions of files in 16 bytes of memory each
- [A sync with little to do](a-sync-with-little-to-do.md): a bookmark, the feed, and 17 bytes for each file
- [Order and databases in every copy](order-in-every-copy.md): one line for all copies, a database as one publication, and the histories that look alike
- [A watch that keeps the order](order-in-a-watch.md): turns, pinned files, and what no order can satisfy
- [A review of the watch and the gateways](review-of-watch-and-gateways.md): deletes that slipped through a later round, and a hidden name in a token
- [Deleted names](deleted-names.md): a section of their own, and how a later page finds those deleted since the first
- [What a quota counts](what-a-quota-counts.md): names, metadata, and a growing file's chunks once
- [A review of names, quotas and disks](review-of-disks.md): why a copy timed out at a split project's quota, and what held
- [A review of credit and the deadline](review-of-flow.md): which tests got looser, and whether the closed issues stay closed on other seeds
- [A review of the faster signatures, hashes and caches](review-of-shortcuts.md): why only the batch has our own equation, and which readers missed a gathered save
- [A manual by reader](a-manual-by-reader.md): running its commands in CI, and parting bugs' ids from rules'
- [A first trial of the manual](a-trial-of-the-manual.md): a newcomer's mistakes, and the one that lost a file
- [Earlier figures](earlier-figures.md): the benchmarks of older commits
- [A review of listings that answer lookups, rosters and changed checkers](review-of-listings-and-rosters.md)
- [Searches](searches.md): how many bugs each search found, and what fixes broke
- [Bugs that the fault tests found](bugs-found.md): symptom, cause, fix and test
- [One file for each bug](bugs/README.md) in recovery, in changes of members and rights, in the tools, and in missing bounds
- [Bugs that were admitted, or seen in passing](bugs/admitted.md): the state of each
