//! The table of trials: each fault with its bar, and the printing of its worst figures over several seeds.

use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use keel_adversary::Attack;

use super::{CacheFigures, CacheTrial, Fault, Figures, Flood, Trial};
use crate::batch::each_seed;
use crate::{Capacity, Detail};

/// The sites that are farthest from the others. Each seed makes one of them the ring's home.
pub(super) const HOMES: [&str; 3] = ["tokyo", "singapore", "miami"];

const LENGTH: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub struct Row {
    pub name: &'static str,
    pub fault: Fault,
    pub bar: fn(&Figures) -> bool,
}

pub(super) fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn attack_is_contained(it: &Figures) -> bool {
    it.excess <= ms(400) && it.longest_wait <= ms(2000) && it.honest_deposed == 0
}

fn is_unaffected(it: &Figures) -> bool {
    it.excess <= ms(400) && it.replaced.is_none()
}

fn home_leader_returns(it: &Figures) -> bool {
    it.stall <= ms(1000) && it.is_home
}

fn survives_two_faults(it: &Figures) -> bool {
    it.stall <= ms(2000) && it.wait <= ms(600) && it.honest_deposed == 0
}

fn leader_keeps_its_place(it: &Figures) -> bool {
    it.stall <= ms(1000) && it.replaced.is_none()
}

pub fn rows() -> Vec<Row> {
    let row = |name, fault, bar| Row { name, fault, bar };
    let slow = |delay| Fault::Leaders(Attack::SlowLeader { delay: Some(ms(delay)) });
    let flood = |keys, saves, bytes| Fault::Flood(Flood { keys, saves, bytes });
    vec![
        row("no fault", Fault::None, is_unaffected as fn(&Figures) -> bool),
        row("slow, searching", Fault::Leaders(Attack::SlowLeader { delay: None }), attack_is_contained),
        row("slow, searching rashly", Fault::Leaders(Attack::RashLeader), attack_is_contained),
        row("slow by 100 ms", slow(100), attack_is_contained),
        row("slow by 200 ms", slow(200), attack_is_contained),
        row("slow by 300 ms", slow(300), attack_is_contained),
        row("slow by 500 ms", slow(500), attack_is_contained),
        row("slow by 2 s", slow(2000), attack_is_contained),
        row("imitate a full link", Fault::Leaders(Attack::ImitateCongestion), attack_is_contained),
        row("fill its own link", Fault::Leaders(Attack::FillOwnLink), attack_is_contained),
        row("censor", Fault::Leaders(Attack::Censor), attack_is_contained),
        row("equivocate", Fault::Leaders(Attack::Equivocate), attack_is_contained),
        row("starve", Fault::Leaders(Attack::Starve), attack_is_contained),
        row("false busy", Fault::Leaders(Attack::FalseBusy), attack_is_contained),
        row("lie", Fault::Leaders(Attack::Lie), attack_is_contained),
        row("replay old", Fault::Leaders(Attack::ReplayOld), attack_is_contained),
        row("followers lie", Fault::Followers(Attack::Lie), is_unaffected),
        row("followers replay", Fault::Followers(Attack::ReplayOld), is_unaffected),
        row("leader killed", Fault::LeaderKilled, home_leader_returns),
        row("leader paused", Fault::LeaderPaused, home_leader_returns),
        row("site lost + liar", Fault::SiteLostAndLiar, survives_two_faults),
        row("leader wiped + liar", Fault::WipedAndLiar { wiped: 1, liar: 2 }, survives_two_faults),
        row("next wiped + lying leader", Fault::WipedAndLiar { wiped: 2, liar: 1 }, survives_two_faults),
        row("two followers, wiped + liar", Fault::WipedAndLiar { wiped: 2, liar: 3 }, leader_keeps_its_place),
        row("disks stall by 100 ms", Fault::DisksStall(ms(100)), leader_keeps_its_place),
        row("disks stall by 250 ms", Fault::DisksStall(ms(250)), leader_keeps_its_place),
        row("80 ms signers", Fault::SlowSigners, is_unaffected),
        row("flood, small saves", flood(1, 4000, 16), leader_keeps_its_place),
        row("flood, large saves", flood(1, 600, 60_000), leader_keeps_its_place),
        row("flood, 200 keys", flood(200, 300, 60_000), leader_keeps_its_place),
    ]
}

impl Row {
    pub fn trial(&self, saves_per_s: u32, seed: u64) -> Trial {
        // A leader cannot fill a link that has no limit.
        let needs_links = matches!(self.fault, Fault::Leaders(Attack::FillOwnLink));
        Trial {
            links: needs_links.then(Capacity::campus),
            fault: self.fault,
            home: HOMES[seed as usize % HOMES.len()],
            saves_per_s,
            length: LENGTH,
            seed,
        }
    }
}

/// Runs the trials, and prints a line as each row ends. Returns whether every trial met its bar.
pub fn table(
    rows: &[Row],
    saves_per_s: u32,
    links: Option<Capacity>,
    seeds: Range<u64>,
    threads: usize,
) -> bool {
    println!(
        "| worst of the seeds, in ms | p99 excess | p99 wait | longest wait | stall | leader replaced | missed by |"
    );
    println!("|---|---|---|---|---|---|---|");
    let mut met = true;
    for row in rows {
        let trial = |seed| row.trial(saves_per_s, seed).or_on(links);
        let results = each_seed(seeds.clone(), threads, |seed| trial(seed).run(Detail::Nothing));
        met &= results.iter().all(|(_, figures)| (row.bar)(figures));
        println!("{}", line(row, &results));
    }
    met
}

/// As [`table`], for faults of the secondaries.
pub fn cache_table(trials: &[CacheTrial], seeds: Range<u64>, threads: usize) -> bool {
    println!(
        "| worst of the seeds, in ms | p99 with a member | without | % from members | current after | |"
    );
    println!("|---|---|---|---|---|---|");
    let mut met = true;
    for trial in trials {
        let results = each_seed(seeds.clone(), threads, |seed| {
            trial.run(HOMES[seed as usize % HOMES.len()], LENGTH, seed)
        });
        let worst = results
            .into_iter()
            .map(|(_, figures)| figures)
            .fold(CacheFigures::default(), CacheFigures::worst);
        let [with, without, current] =
            [worst.wait_with_member, worst.wait_without_member, worst.current_after].map(|it| it.as_millis());
        let verdict = if trial.is_met_by(worst) { "" } else { "missed " };
        println!("| {trial} | {with} | {without} | {} | {current} | {verdict}|", worst.percent_from_members);
        met &= trial.is_met_by(worst);
    }
    met
}

fn line(row: &Row, results: &[(u64, Figures)]) -> String {
    let mut line = format!("| {} |", row.name);
    let columns: [fn(&Figures) -> Duration; 4] =
        [|it| it.excess, |it| it.wait, |it| it.longest_wait, |it| it.stall];
    for column in columns {
        let worst = results.iter().map(|(_, figures)| column(figures)).max().unwrap_or_default();
        _ = write!(line, " {} |", worst.as_millis());
    }
    let replaced: Vec<_> = results.iter().filter_map(|(_, figures)| figures.replaced).collect();
    let after = replaced.iter().max().map(|latest| format!(", within {}", latest.as_millis()));
    let missed =
        results.iter().filter(|(_, figures)| !(row.bar)(figures)).map(|(seed, _)| format!(" {seed}"));
    let missed: String = missed.collect();
    format!("{line} {} of {}{} |{missed} |", replaced.len(), results.len(), after.unwrap_or_default())
}
