# Several primaries on a machine

**Decided:** one line of the cluster's file, and one `keel serve`, run up to nine primaries, each as a process of its own.
**Status:** holds. **Code:** `cli/src/commands/serve.rs`, `cli/src/commands/admin/cluster_spec.rs`.

**The problem.** A primary's loop fills at about two cores. A larger machine could always run several, but each needed its own folder, line, ports and unit.

| option | verdict |
|---|---|
| Hand more of the loop's work to other threads | A model's study measured a ceiling of three cores. |
| Several loops in one primary, each with some rings | They would share the log, the voting key and the connections, and so their locks. Each loop would still pay for its own ticks. Not built. |
| Several servers in one process | The panic hook, SIGTERM and the allocator's limits are the process's. One's failure would end all. |
| **A process for each** | No rule changes. They are at one site, and a ring has one member at a site. [Placing by load](placing-by-load.md) leaves all but the first idle until the load needs them. |

Ports go in steps of ten, since the manual's own example has metrics on the port after the server's.

**Not measured.** The lab's `primaries_per_site` runs the same processes, so its figures are those of this. Nobody has run it on separate machines.

**Left undone.** A machine's count is fixed once it is prepared. Each primary gets the whole of `memory_bytes` and of the rates for scrubs and refills. `doctor` and `salvage` take one primary's folder. Balancing does not know that they share a disk, and may move data from one to another for nothing.
