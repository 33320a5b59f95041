//! The table of rings: a row for each ring, and a column for each site.

use keel::printable;
use keel_admin::status::Ring;
use keel_admin::words::size;
use keel_proof::{RingId, Role};
use maud::{Markup, html};

use super::map::Mark;
use crate::links::Links;
use keel_admin::monitor::{Member, Snapshot};

/// The most rings in the table. If there are more, those that can lose the fewest further members are shown.
const ROWS: usize = 100;

pub fn rings(snapshot: &Snapshot, chosen: RingId, links: Links) -> Markup {
    let mut rows = Vec::from_iter(snapshot.rings.iter().zip(&snapshot.status.rings));
    rows.sort_by_key(|(state, ring)| {
        (ring.saving, ring.claimed.spare - ring.faults as isize, state.id.founded())
    });
    rows.truncate(ROWS);
    let sites = &snapshot.directory.sites;
    html! {
        table.rings {
            thead {
                tr {
                    th { "Ring" }
                    th { "Home" }
                    th { "Can still lose*" }
                    @for site in sites.values() {
                        th.seat { (printable(&site.name)) }
                    }
                    th.number { "Last certificate" }
                    th.number { "Size*" }
                }
            }
            tbody {
                @for (state, ring) in rows {
                    tr.current[state.id == chosen] {
                        th scope="row" {
                            a href={ (links.ring(state.id)) "#map" } { "Ring " (state.id) }
                        }
                        td { (printable(&ring.home)) }
                        td { (spare(ring)) }
                        @for site in sites.keys() {
                            td.seat {
                                @for member in state.members.iter().filter(|member| member.site == *site) {
                                    (seat(snapshot, member))
                                }
                            }
                        }
                        td.number {
                            @if let Some(age) = ring.age_s { (format!("{age:.1} s ago")) } @else { "none" }
                        }
                        td.number { (size(ring.claimed.bytes)) }
                    }
                }
            }
        }
        @if snapshot.rings.len() > ROWS {
            p.faint { "And " (snapshot.rings.len() - ROWS) " more, which are no worse off." }
        }
    }
}

/// How many more members may fail before the ring stops saving.
fn spare(ring: &Ring) -> Markup {
    let spare = ring.claimed.spare.max(0).unsigned_abs();
    html! {
        @if ring.saving {
            span.tag.(if spare >= ring.faults { "good" } else { "warn" }) { (spare) " of " (ring.faults) }
        } @else {
            span.tag.bad { "Not saving" }
        }
    }
}

fn seat(snapshot: &Snapshot, member: &Member) -> Markup {
    let mark = Mark { health: member.health, role: Role::Primary, leads: member.leads };
    let server = printable(&snapshot.directory.server_name(member.server));
    html! {
        svg.mark viewBox="-10 -10 20 20" role="img" {
            title { (server) ": " (mark.meaning()) }
            (mark.shape())
        }
    }
}
