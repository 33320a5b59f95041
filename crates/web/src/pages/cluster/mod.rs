//! The cluster's page. The script fetches it again every two seconds, and swaps in the parts marked `data-live`.
//!
//! As in `keel status`, a star marks a figure that a server reports and that cannot be verified.

mod findings;
mod map;
mod plot;
mod rings;
mod verdict;

use std::sync::Arc;

use axum::extract::{Query, State};
use maud::{Markup, html};
use serde::Deserialize;

use super::frame::{Section, page};
use super::parts::time;
use crate::account::Account;
use keel_admin::monitor::{Report, Snapshot};
use verdict::Verdict;

#[derive(Deserialize)]
pub struct Choice {
    ring: Option<String>,
}

pub async fn cluster(State(account): State<Arc<Account>>, Query(choice): Query<Choice>) -> Markup {
    let report = account.monitor.report().await;
    let verdict = Verdict::of(&report);
    let live = |id: &str, draw: &dyn Fn(&Snapshot) -> Markup| {
        html! {
            div id=(id) data-live {
                @if let Some(snapshot) = &report.snapshot { (draw(snapshot)) }
            }
        }
    };
    let asked = choice.ring.and_then(|ring| ring.parse().ok());
    let (links, chosen) = (account.links(), asked.unwrap_or_else(|| account.monitor.home_ring()));
    let main = html! {
        div.heading {
            div #verdict data-live role="status" { (verdict.show(&report)) }
            button #pause aria-pressed="false" { "Pause" }
        }
        p #outdated.notice.bad role="alert" hidden {
            "This page is out of date: keel web does not answer, or you are signed out."
        }
        (live("liars", &|snapshot| findings::liars(snapshot, links)))
        div.columns {
            section.card { (live("map", &|snapshot| map::map(snapshot, chosen))) (map::legend()) }
            (live("plots", &|_| plots(&report)))
        }
        (live("news", &|snapshot| findings::lists(snapshot, &report.events, verdict)))
        section.card {
            h2 { "Rings" }
            p.faint {
                "A ring is the servers, one at each of several sites, that keep some of the projects. "
                "Choose one to see it in the picture."
            }
            div.scroll tabindex="0" role="region" aria-label="Rings" {
                (live("rings", &|snapshot| rings::rings(snapshot, chosen, links)))
            }
        }
        (live("footnote", &footnote))
    };
    page(&account, Section::Cluster, "Cluster", main)
}

fn plots(report: &Report) -> Markup {
    let waits = [("Test save", &report.save_waits), ("Fresh read", &report.read_waits)];
    let loads = [("All rings", &report.total_load), ("Busiest ring", &report.busiest_ring_load)];
    html! {
        (plot::plot("Waits from here", "ms", waits))
        (plot::plot("Updates*", "a second", loads))
    }
}

fn footnote(snapshot: &Snapshot) -> Markup {
    html! {
        p.faint { "* is a server's own word. The rest was verified here, on " (time(snapshot.time)) "." }
    }
}
