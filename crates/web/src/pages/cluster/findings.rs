//! What is wrong, and what has happened: liars with the evidence, findings, repairs and events.

use std::collections::VecDeque;

use keel::printable;
use keel_admin::status::{Finding, Severity};
use keel_admin::{Progress, Stage, words};
use keel_proof::ServerId;
use maud::{Markup, html};

use super::verdict::Verdict;
use crate::links::Links;
use crate::pages::parts::{Icon, count, icon, time};
use keel_admin::monitor::{Event, Health, Snapshot};

/// The most lines in each list.
const LINES: usize = 8;

pub fn liars(snapshot: &Snapshot, links: Links) -> Markup {
    let liars = snapshot.servers.iter().filter(|(_, server)| server.health == Health::Liar);
    html! {
        @for (id, _) in liars.clone().take(LINES) { (liar(snapshot, *id, links)) }
        (more(liars.count()))
    }
}

fn liar(snapshot: &Snapshot, id: ServerId, links: Links) -> Markup {
    let evidence_files = Vec::from_iter(
        snapshot.evidence_files.iter().filter(|evidence_file| evidence_file.evidence.culprit == id),
    );
    let false_answers = snapshot.servers[&id].false_answers;
    html! {
        section.card.accusation {
            div {
                h2 { (icon(Icon::Warning)) (printable(&snapshot.directory.server_name(id))) " was caught lying" }
                @if let Some(evidence_file) = evidence_files.first() {
                    p { "It signed two statements that contradict each other, which no honest server does." }
                    p.faint { (printable(&words::charge(&snapshot.directory, &evidence_file.evidence))) "." }
                    p.faint {
                        @if evidence_files.len() > 1 { "There is such evidence in " (evidence_files.len()) " rings. " }
                        "Anyone can check it, with no network: "
                        code { "keel admin evidence check FILE" }
                    }
                }
                @if false_answers > 0 {
                    p {
                        "It sent this site "
                        (count(false_answers, "answer"))
                        " that failed verification. Keel threw that away, and asked elsewhere."
                    }
                    @if evidence_files.is_empty() {
                        p.faint {
                            "A false answer bears no signature of its sender, so it proves nothing to anyone else."
                        }
                    }
                }
            }
            @if let Some(evidence_file) = evidence_files.first() {
                a.button href=(links.evidence(evidence_file.evidence.ring, id)) { (icon(Icon::Download)) "Evidence" }
            }
        }
    }
}

pub fn lists(snapshot: &Snapshot, events: &VecDeque<Event>, verdict: Verdict) -> Markup {
    let findings = &snapshot.status.findings;
    html! {
        div.row {
            section.card {
                h2 { "Findings" }
                @if findings.is_empty() {
                    p.faint {
                        @if verdict == Verdict::Well { "Nothing needs an operator." } @else { "None at the last survey." }
                    }
                }
                ul.notes {
                    @for found in findings.iter().take(LINES) { (finding(found)) }
                }
                (more(findings.len()))
            }
            section.card {
                h2 { "Repairs under way*" }
                @if snapshot.repairs.is_empty() {
                    p.faint { "No server is copying or catching up." }
                }
                ul.notes {
                    @for progress in snapshot.repairs.iter().take(LINES) { (repair(snapshot, progress)) }
                }
                (more(snapshot.repairs.len()))
            }
            section.card {
                h2 { "What has happened" }
                @if events.is_empty() {
                    p.faint { "Nothing, while this page has been open." }
                }
                ul.notes {
                    @for event in events.iter().take(LINES) {
                        li.(tone(event.severity)) {
                            (printable(&event.text))
                            div.faint data-clock { (time(event.time)) }
                        }
                    }
                }
            }
        }
    }
}

fn finding(Finding { severity, verified, text, rings }: &Finding) -> Markup {
    html! {
        li.(tone(*severity)) {
            // The text is written for a terminal, with its commands between backticks.
            @for (index, piece) in printable(text).split('`').enumerate() {
                @if index % 2 == 1 {
                    code { (piece) }
                } @else { (piece) }
            }
            @if !verified { "*" }
            @if let [ring] = &rings[..] {
                div.faint { "Ring " (ring) }
            } @else if !rings.is_empty() {
                div.faint { (rings.len()) " rings" }
            }
        }
    }
}

fn repair(snapshot: &Snapshot, progress: &Progress) -> Markup {
    html! {
        li.warn {
            (printable(&snapshot.directory.server_name(progress.server)))
            " "
            (words::stage(progress))
            @if let Stage::Copying(copy) = progress.stage {
                progress value=(copy.bytes) max=(progress.bytes) aria-label="Copied" {}
            }
            div.faint { "Ring " (progress.ring) }
        }
    }
}

fn more(lines: usize) -> Markup {
    html! {
        @if lines > LINES {
            p.faint { "And " (lines - LINES) " more." }
        }
    }
}

fn tone(severity: Severity) -> &'static str {
    match severity {
        Severity::Fine => "good",
        Severity::Degraded => "warn",
        Severity::Stopped => "bad",
    }
}
