//! What the report's words mean, for a reader who has nothing but the report.

use super::tables::Table;

/// Each word with its meaning. A word is printed only if the report uses it.
const WORDS: &[(&str, &str)] = &[
    ("window", "the part of the run that the figures cover, in seconds from the end of the warm-up"),
    ("promises", "what Keel guarantees, such as that no saved version is lost, checked against every answer"),
    ("void", "the run proves nothing, as when an attack never acted or the lab itself fell behind"),
    ("offered", "the operations that were due. Users keep to a schedule, however slow the answers are"),
    ("wait", "from when an operation was due until its answer was verified. With no answer, it is \"never\""),
    (
        "p99",
        "the wait that only 1 in 100 operations exceeded. p99.9 is 1 in 1,000, and \"most\" is the longest",
    ),
    ("small saves", "updates of at most 64 KiB"),
    ("path", "what the network alone makes a save wait: to the leader, and then three rounds of messages"),
    ("excess", "a wait less what the network alone costs, and so the part that Keel adds"),
    ("hop", "a message's way from one server's logic to another's, less the network's delay"),
    ("plain read", "a read that a nearby cache may answer with data that lags by a set time"),
    ("fresh read", "a read that is sure to see every save that ended before it began"),
    ("limit", "one round trip to the nearest quorum of the file's servers, which no fresh read can beat"),
    ("member", "one of the 3f+1 servers, called a ring, that keep a file. Up to f of them may lie"),
    ("home", "the site that a project's ring is led from. An operation's \"site\" is where its user is"),
    ("worst", "of the home or the site with the highest p99, among those with 500 operations or more"),
    ("stream", "one kind of traffic in the workload, numbered by its [[traffic]] table"),
    (
        "carried",
        "for 30 s or more, all was answered, waits did not grow, and the p99 excess of saves stayed low",
    ),
    ("stall", "the longest time in which one project had an update waiting, and none was answered"),
    ("goodput", "the bytes of content in the saves that were answered, for each second"),
    ("copies", "how many times each saved byte was sent. The least is once to each member"),
    ("spread", "from the end of a save until a plain read at another site returned it"),
    ("recovery", "from the end of a fault until the p99 excess of saves was at most twice what it had been"),
    (
        "preload",
        "saving the files that the run starts with. The warm-up follows, and neither is in the waits",
    ),
    (
        "conflict",
        "the file had changed since the version that the update named. That is an answer, like \"absent\"",
    ),
    ("unknown", "an update got no answer in time, and may yet apply. A \"failed\" operation changed nothing"),
    ("acted", "how often an attacker did what an honest server would not"),
    ("caught", "how often a client or a server rejected what an attacker sent, or replaced it as leader"),
    (
        "leaders replaced",
        "how often a ring chose another member to order its updates, which begins a new \"view\"",
    ),
    (
        "load ran late",
        "how late the lab began operations. If this is large, the lab's own machine was too busy",
    ),
    ("echo", "a bare round trip between two sites, with no Keel in it, which shows how late the network was"),
    ("bars", "targets, such as the most that a p99 may be"),
    ("shaper", "the part of the lab that delays, limits and drops packets between sites"),
];

pub(super) fn of(tables: &[Table]) -> Table {
    let text = tables.iter().map(ToString::to_string).collect::<String>().to_lowercase();
    let used = WORDS.iter().filter(|(word, _)| text.contains(word));
    let rows = used.map(|(word, meaning)| vec![word.to_string(), meaning.to_string()]).collect();
    Table { title: "What the words mean", header: Vec::new(), rows, is_detail: false }
}
