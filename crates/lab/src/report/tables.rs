//! The report in words and tables, for the terminal and the page alike.

use std::collections::BTreeSet;
use std::fmt;

use super::Report;
use super::conditions::Network;
use super::content::{Rate, Sent};
use super::percentiles::Percentiles;
use super::stages::{Share, Stages};
use super::waits::{Figure, Summary, Worst};
use crate::clock::seconds;
use crate::formats::history::Outcome;

pub(super) struct Table {
    pub title: &'static str,
    /// The columns' titles. It is empty for a list of labelled sentences.
    pub header: Vec<&'static str>,
    pub rows: Vec<Vec<String>>,
    /// Whether the table is too long for the terminal, and appears only on the page.
    pub is_detail: bool,
}

macro_rules! row {
    ($($cell:expr),* $(,)?) => { vec![$($cell.to_string()),*] };
}

pub(super) fn of(report: &Report) -> Vec<Table> {
    let shown = [
        throughput,
        waits,
        stages,
        streams_of_saves,
        periods,
        content,
        faults,
        errors,
        costs,
        shaped_links,
        summary,
    ]
    .map(|table| table(report));
    let details =
        [promises, places, streams, leaders, links].map(|table| Table { is_detail: true, ..table(report) });
    shown.into_iter().chain(details).filter(|table| !table.rows.is_empty()).collect()
}

fn table(title: &'static str, header: &[&'static str], rows: impl IntoIterator<Item = Vec<String>>) -> Table {
    Table { title, header: header.into(), rows: rows.into_iter().collect(), is_detail: false }
}

fn summary(report: &Report) -> Table {
    let Report { conditions, carried, .. } = report;
    let network = &conditions.network;
    let spread_of = |all: &Percentiles| {
        let [median, p99, most] = [all.p50, all.p99, all.max].map(|value| format!("{} ms", ms(value)));
        format!("median {median}, p99 {p99}, most {most}").replace("never ms", "never")
    };
    let mut rows = vec![
        row!["window", format!("{} to {} s", report.from_s, report.until_s)],
        row![
            "promises",
            if report.promises_kept {
                "kept"
            } else {
                "BROKEN, which voids every figure: see keel-lab check"
            }
        ],
        row![
            "load",
            if carried.holds {
                "carried".into()
            } else {
                format!("not carried: {}", carried.why_not.join("; "))
            }
        ],
    ];
    rows.extend(conditions.void.iter().map(|why| row!["VOID", why]));
    rows.extend(report.stall.iter().map(|stall| {
        row!["stall", format!("{} ms, in project {} from {:.1} s", ms(stall.ms), stall.project, stall.from_s)]
    }));
    rows.push(row!["goodput", format!("{} MB/s", goodput(&report.goodput.whole))]);
    rows.extend(report.copies.iter().map(|copies| {
        let (all, least) = (copies.whole.all, copies.least);
        row!["copies", format!("{all:.2}, which is {:.2} times the least, {least}", all / least as f64)]
    }));
    rows.extend(report.recovery.iter().map(|recovery| {
        let (fault, after_s, before) = (recovery.fault, recovery.after_s, ms(recovery.before_ms));
        let when = if after_s.is_finite() { format!("{after_s:.1} s") } else { "never,".into() };
        row!["recovery", format!("{when} after fault {fault}; the p99 excess was {before} ms before")]
    }));
    rows.extend(conditions.spread.iter().map(|spread| row!["spread", spread_of(spread)]));
    rows.extend(conditions.load_lateness.iter().map(|late| row!["load ran late", spread_of(late)]));
    if !network.wan.is_empty() {
        let [run, preload, warmup] = [
            &conditions.leader_changes,
            &conditions.preload_leader_changes,
            &conditions.warmup_leader_changes,
        ]
        .map(Vec::len);
        let replaced = format!("{run}; before that, {preload} in the preload and {warmup} in the warm-up");
        rows.push(row!["leaders replaced", replaced]);
        rows.push(row!["wide area", wide_area(network)]);
    }
    rows.extend(network.shaping.iter().map(|shaping| row!["shaper", shaping]));
    rows.extend(network.echo_lateness.iter().map(|late| {
        row![
            "echo ran late",
            format!("{}; bars on a p99 move by {} ms", spread_of(late), ms(network.allowance_ms))
        ]
    }));
    if carried.excused > 0 {
        rows.push(row!["excused", format!("{} operations of users at a killed site", carried.excused)]);
    }
    rows.extend(conditions.remarks.iter().map(|remark| row!["note", remark]));
    table("Summary", &[], rows)
}

fn wide_area(network: &Network) -> String {
    let Some(table) = network.table.filter(|table| *table != Default::default()) else {
        return network.wan.clone();
    };
    let limit = |mbit_s: Option<f64>| mbit_s.map_or("unlimited".into(), |rate| format!("{rate} Mbit/s"));
    format!(
        "{}; the workload asks for an MTU of {}, {}% lost, primaries {}, sites {}, queues of {} ms",
        network.wan,
        table.mtu,
        table.loss_percent,
        limit(table.primary_mbit_s),
        limit(table.site_mbit_s),
        table.queue_ms
    )
}

fn content(report: &Report) -> Table {
    let (rates, copies) = (&report.goodput, report.copies.as_ref());
    let line = |name: String, rate: &Rate, sent: Option<&Sent>| {
        let sent = sent.map(|sent| [sent.all, sent.by_clients, sent.by_servers]);
        let mut row = row![name, format!("{:.0}", rate.saves_per_s), goodput(rate)];
        row.extend([0, 1, 2].map(|at| sent.map_or("-".into(), |sent| format!("{:.2}", sent[at]))));
        row
    };
    let preload = rates.preload.iter().map(|rate| line("preload".into(), rate, None));
    let periods = rates.each_5_s.iter().map(|(start, rate)| {
        line(format!("from {start} s"), rate, copies.and_then(|copies| copies.each_5_s.get(start)))
    });
    let streams = rates.by_stream.iter().map(|(stream, rate)| line(format!("stream {stream}"), rate, None));
    let whole = line("all".into(), &rates.whole, copies.map(|copies| &copies.whole));
    table(
        "Saves answered, and how often their content was sent",
        &["", "saves/s", "goodput, MB/s", "copies", "by clients", "by servers"],
        preload.chain(periods).chain(streams).chain([whole]),
    )
}

fn goodput(rate: &Rate) -> String {
    format!("{:.2}", rate.bytes_per_s / 1e6)
}

fn promises(report: &Report) -> Table {
    table("Promises", &[], report.promises.iter().map(|(promise, fate)| row![promise, fate]))
}

fn throughput(report: &Report) -> Table {
    use Outcome::*;
    let rows = report.throughput.iter().map(|(op, done)| {
        let mut row =
            row![op, done.offered, format!("{:.1}", done.answered_per_s), megabytes(done.bytes_per_s)];
        let count = |outcome| done.outcomes.get(&outcome).map_or("-".into(), usize::to_string);
        row.extend([Ok, Absent, Conflict, Refused, Unknown, Failed].map(count));
        row
    });
    table(
        "Operations",
        &["", "offered", "answers/s", "MB/s", "ok", "absent", "conflict", "refused", "unknown", "failed"],
        rows,
    )
}

const FIGURE: [&str; 8] =
    ["", "count", "median", "p99", "p99.9", "most", "worst home's p99", "worst site's p99"];

fn figure(name: impl fmt::Display, figure: &Option<Figure>) -> Option<Vec<String>> {
    let whole = &figure.as_ref()?.whole;
    let worst = |worst: &Option<Worst>| {
        worst.as_ref().map_or("-".into(), |w| format!("{} {}", w.name, ms(w.percentiles.p99)))
    };
    let all = whole.all;
    Some(row![
        name,
        all.count,
        ms(all.p50),
        ms(all.p99),
        ms(all.p999),
        ms(all.max),
        worst(&whole.worst_home),
        worst(&whole.worst_site)
    ])
}

fn waits(report: &Report) -> Table {
    let waits = &report.waits;
    let rows = [
        ("small saves", &waits.small_save_wait),
        ("  excess over path", &waits.small_save_excess),
        ("large saves", &waits.large_save_wait),
        ("plain reads", &waits.plain_read_wait),
        ("  with a member at the site", &waits.plain_read_wait_with_member),
        ("  without, less a round trip", &waits.plain_read_excess_without_member),
        ("fresh reads", &waits.fresh_read_wait),
        ("  excess over limit", &waits.fresh_read_excess),
        ("large reads", &waits.large_read_wait),
    ];
    table("Waits, in ms", &FIGURE, rows.into_iter().filter_map(|(name, waits)| figure(name, waits)))
}

fn stages(report: &Report) -> Table {
    let mut rows = Vec::new();
    if let Some(Stages { saves, followed, stages }) = &report.stages {
        let line = |words: String, middle: f64, slowest: f64| {
            row![words, format!("{middle:.2}"), format!("{slowest:.2}")]
        };
        let sum = |of: fn(&Share) -> f64| stages.iter().map(of).sum();
        rows.extend(stages.iter().map(|share| line(share.words.to_owned(), share.middle, share.slowest)));
        let all = format!("all, in {followed} saves followed of {saves}");
        rows.push(line(all, sum(|share| share.middle), sum(|share| share.slowest)));
    }
    table("Where small saves' excess goes, in mean ms", &["", "the middle half", "the slowest 1%"], rows)
}

fn streams(report: &Report) -> Table {
    let rows =
        report.waits.streams.iter().map(|each| figure(format!("{} {}", each.stream, each.op), &each.wait));
    table("Waits by stream, in ms", &FIGURE, rows.flatten())
}

/// Shows whether one stream's burst hurts another's users.
fn streams_of_saves(report: &Report) -> Table {
    let rows = report.waits.streams.iter().filter_map(|each| {
        let mut row = figure(format!("{} {}", each.stream, each.op), &each.small_save_excess)?;
        let periods = each.small_save_excess.as_ref()?.each_5_s.values();
        row.push(ms(periods.map(Summary::worst_p99).fold(0.0, f64::max)));
        Some(row)
    });
    table("Small saves' excess by stream, in ms", &[&FIGURE[..], &["in the worst 5 s"]].concat(), rows)
}

fn main_figures(report: &Report) -> [Option<&Figure>; 3] {
    [&report.waits.small_save_excess, &report.waits.plain_read_wait, &report.waits.fresh_read_wait]
        .map(Option::as_ref)
}

fn periods(report: &Report) -> Table {
    let figures = main_figures(report);
    let starts: BTreeSet<i64> =
        figures.iter().flatten().flat_map(|figure| figure.each_5_s.keys().copied()).collect();
    let rows = starts.into_iter().map(|start| {
        let cells =
            figures.iter().flat_map(|figure| match figure.and_then(|figure| figure.each_5_s.get(&start)) {
                Some(period) => [period.all.p50, period.all.p99, period.worst_p99()].map(ms),
                None => ["-"; 3].map(String::from),
            });
        row![format!("from {start} s")].into_iter().chain(cells).collect()
    });
    let header =
        ["", "save excess", "p99", "worst", "plain read", "p99", "worst", "fresh read", "p99", "worst"];
    table("Every 5 s: the median, the p99, and the worst home's or site's p99, in ms", &header, rows)
}

fn places(report: &Report) -> Table {
    let figures = main_figures(report);
    let all = figures.iter().flatten();
    let names: BTreeSet<&String> =
        all.flat_map(|figure| figure.by_home.keys().chain(figure.by_site.keys())).collect();
    let rows = names.into_iter().map(|name| {
        let places =
            figures.iter().flat_map(|each| [each.map(|each| &each.by_home), each.map(|each| &each.by_site)]);
        let cells =
            places.map(|place| place.and_then(|place| place.get(name)).map_or("-".into(), |all| ms(all.p99)));
        row![name].into_iter().chain(cells).collect()
    });
    let header = [
        "",
        "save excess, as home",
        "as site",
        "plain read, as home",
        "as site",
        "fresh read, as home",
        "as site",
    ];
    table("The p99 of each site, in ms", &header, rows)
}

fn faults(report: &Report) -> Table {
    let rows = report.conditions.faults.iter().map(|fault| {
        let time = |us| format!("{:.1} s", seconds(us));
        let servers = match &fault.servers[..] {
            [first, rest @ ..] if rest.len() > 3 => format!("{first} and {} more", rest.len()),
            few => few.join(", "),
        };
        let count = |count: u64| if fault.kind.is_attack() { count.to_string() } else { "-".into() };
        row![
            fault.kind,
            time(fault.at_us),
            fault.until_us.map_or("-".into(), time),
            count(fault.acted),
            count(fault.caught),
            servers
        ]
    });
    table("Faults", &["", "from", "until", "acted", "caught", "servers"], rows)
}

fn errors(report: &Report) -> Table {
    table("The commonest errors", &[], report.errors.iter().map(|(error, count)| row![count, error]))
}

fn costs(report: &Report) -> Table {
    let rows = report.conditions.costs.iter().map(|(role, cost)| {
        let cores = |cores: f64| format!("{cores:.2}");
        let [memory, disk] = [cost.most_memory_bytes, cost.disk_bytes].map(|bytes| megabytes(bytes as f64));
        row![
            role,
            cost.processes,
            cores(cost.cores),
            cores(cost.most_cores),
            memory,
            cost.most_connections,
            disk,
            megabytes(cost.sent_bytes_per_s)
        ]
    });
    table(
        "Costs",
        &["", "processes", "cores in all", "busiest", "largest, MB", "most links", "disk, MB", "sent, MB/s"],
        rows,
    )
}

fn shaped_links(report: &Report) -> Table {
    let network = &report.conditions.network;
    let rows = network.shaping.iter().flat_map(|shaping| &shaping.links).map(|(name, link)| {
        let mbit_s = link.bytes as f64 * 8.0 / 1e6 / network.duration_s;
        row![name, format!("{mbit_s:.1}"), link.packets, link.lost, link.dropped]
    });
    table("Links, over the whole run", &["", "Mbit/s", "packets sent", "lost", "dropped by the queue"], rows)
}

fn leaders(report: &Report) -> Table {
    let conditions = &report.conditions;
    let earlier = conditions.preload_leader_changes.iter().chain(&conditions.warmup_leader_changes);
    let changes = earlier.chain(&conditions.leader_changes);
    let rows = changes.map(|change| {
        row![format!("{:.2} s", seconds(change.at_us)), change.ring, change.view, change.leader]
    });
    table("Leaders replaced", &["", "ring", "view", "new leader"], rows)
}

fn links(report: &Report) -> Table {
    let rows = report.conditions.network.links.iter().map(|link| {
        row![
            link.between.join(" - "),
            ms(link.topology_ms),
            ms(link.measured.p50),
            ms(link.measured.p99),
            link.measured.count
        ]
    });
    table("Round trips, in ms", &["", "topology", "median", "p99", "echoes"], rows)
}

fn ms(ms: f64) -> String {
    if ms.is_infinite() { "never".into() } else { format!("{ms:.0$}", usize::from(ms.abs() < 100.0)) }
}

fn megabytes(bytes: f64) -> String {
    format!("{:.1}", bytes / 1e6)
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header: Vec<String> = self.header.iter().map(ToString::to_string).collect();
        let lines = || Some(&header).filter(|header| !header.is_empty()).into_iter().chain(&self.rows);
        writeln!(f, "{}", self.title)?;
        for line in lines() {
            for (column, cell) in line.iter().enumerate() {
                let width = lines().map(|line| line[column].chars().count()).max().unwrap_or_default();
                match column {
                    0 => write!(f, "  {cell:width$}")?,
                    _ if header.is_empty() => write!(f, "  {cell}")?,
                    _ => write!(f, "  {cell:>width$}")?,
                }
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
