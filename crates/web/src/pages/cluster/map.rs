//! The picture of the sites and their servers, with one ring drawn as lines from its leader.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::f64::consts::TAU;

use keel::printable;
use keel_admin::words;
use keel_proof::{RingId, Role, Server, Site, SiteId};
use maud::{Markup, html};

use keel_admin::monitor::{Health, Member, Snapshot};

/// The width and height of a site's box, in the picture's own units.
const BOX: (f64, f64) = (140.0, 74.0);

/// A box shows this many of its servers, the worst first.
const MARKS: usize = 6;
const MARK_SPACING: f64 = 20.0;

/// How a server is drawn. Each state has a shape as well as a colour.
#[derive(Clone, Copy)]
pub struct Mark {
    pub health: Health,
    pub role: Role,
    pub leads: bool,
}

pub fn map(snapshot: &Snapshot, chosen: RingId) -> Markup {
    let directory = &snapshot.directory;
    let members = snapshot.rings.iter().find(|ring| ring.id == chosen).map_or(&[][..], |ring| &ring.members);
    let leader = members.iter().find(|member| member.leads);
    let (width, height, centres) = lay_out(directory.sites.keys().copied().collect());
    let member_at = |site: &Site| members.iter().find(|member| member.site == site.id);
    // Each curve starts at the leader, and bends towards the middle.
    let curve_to = |member: &Member| {
        let ((x1, y1), (x2, y2)) = (centres.get(&leader?.site)?, centres.get(&member.site)?);
        Some(format!("M{x1} {y1}Q{} {} {x2} {y2}", width / 2.0, height / 2.0))
    };
    let caption = match leader {
        Some(leader) => {
            format!("{}, led by {}", words::ring(directory, chosen), directory.server_name(leader.server))
        }
        None => words::ring(directory, chosen),
    };
    html! {
        h2 { "Sites" }
        p.faint { "The lines show " (printable(&caption)) "." }
        svg .map
            viewBox={ "0 0 " (width) " " (height) }
            role="img"
            aria-label="The sites. The table of rings has the same facts."
        {
            @for member in members.iter().filter(|member| !member.leads) {
                @if let Some(curve) = curve_to(member) { path.link.(class(member.health)) d=(curve) {} }
            }
            @for site in directory.sites.values() {
                (site_box(snapshot, site, member_at(site), centres[&site.id]))
            }
        }
    }
}

/// Places the sites around an ellipse that grows with their number. Returns its width, its height, and the sites'
/// centres.
fn lay_out(sites: Vec<SiteId>) -> (f64, f64, BTreeMap<SiteId, (f64, f64)>) {
    let scale = sites.len().max(8) as f64 / 8.0;
    let radius = (240.0 * scale, 162.0 * scale);
    let middle = (radius.0 + BOX.0 / 2.0 + 4.0, radius.1 + BOX.1 / 2.0 + 4.0);
    let centres = sites.iter().enumerate().map(|(index, site)| {
        let angle = TAU * index as f64 / sites.len() as f64;
        (*site, ((middle.0 + radius.0 * angle.sin()).round(), (middle.1 - radius.1 * angle.cos()).round()))
    });
    (2.0 * middle.0, 2.0 * middle.1, centres.collect())
}

fn site_box(snapshot: &Snapshot, site: &Site, member: Option<&Member>, (x, y): (f64, f64)) -> Markup {
    let mark_of = |server: &Server| Mark {
        health: snapshot.servers[&server.id].health,
        role: server.role,
        leads: member.is_some_and(|member| member.server == server.id && member.leads),
    };
    let mut servers =
        Vec::from_iter(snapshot.directory.servers.values().filter(|server| server.site == site.id));
    servers.sort_by_key(|server| {
        Reverse((mark_of(server).leads, mark_of(server).health, server.role == Role::Primary))
    });
    let worst = servers.iter().map(|server| mark_of(server).health).max().unwrap_or(Health::Sound);
    let lag = servers.iter().filter_map(|server| snapshot.servers[&server.id].lag).max();
    let shown = &servers[..servers.len().min(MARKS)];
    let first_x = (1.0 - shown.len() as f64) * MARK_SPACING / 2.0;
    html! {
        g.site.(class(worst)).member[member.is_some()] transform={ "translate(" (x) " " (y) ")" } {
            rect x=(-BOX.0 / 2.0) y=(-BOX.1 / 2.0) width=(BOX.0) height=(BOX.1) rx="12" {}
            text.name y="-15" { (printable(&site.name)) }
            @for (index, server) in shown.iter().enumerate() {
                g transform={ "translate(" (first_x + index as f64 * MARK_SPACING) " 2)" } {
                    title { (printable(&server.name)) ": " (mark_of(server).meaning()) }
                    (mark_of(server).shape())
                }
            }
            text.lag y="27" {
                @if servers.len() > MARKS { (servers.len()) " servers, " }
                @if let Some(lag) = lag {
                    (format!("lag {:.1} s*", lag.as_secs_f64()))
                } @else if !servers.is_empty() {
                    "no answer"
                }
            }
        }
    }
}

pub fn legend() -> Markup {
    let mark = |health, role, leads| Mark { health, role, leads };
    let marks = [
        (mark(Health::Sound, Role::Primary, true), "Leader"),
        (mark(Health::Sound, Role::Primary, false), "Primary, which votes"),
        (mark(Health::Sound, Role::Secondary, false), "Cache"),
        (mark(Health::Repairing, Role::Primary, false), "Catching up*"),
        (mark(Health::Silent, Role::Primary, false), "No answer"),
        (mark(Health::Liar, Role::Primary, false), "Caught lying"),
    ];
    html! {
        ul.legend {
            @for (mark, label) in marks {
                li {
                    svg.mark viewBox="-10 -10 20 20" aria-hidden="true" { (mark.shape()) }
                    (label)
                }
            }
        }
    }
}

fn class(health: Health) -> &'static str {
    match health {
        Health::Sound => "sound",
        Health::Repairing => "repairing",
        Health::Silent => "silent",
        Health::Liar => "liar",
    }
}

impl Mark {
    pub fn meaning(self) -> &'static str {
        match (self.health, self.leads) {
            (Health::Sound, true) => "leader",
            (Health::Sound, false) => "in service",
            (Health::Repairing, _) => "catching up",
            (Health::Silent, _) => "no answer",
            (Health::Liar, _) => "caught lying",
        }
    }

    /// The mark's shape, which is about 18 units across and centred on the origin.
    pub fn shape(self) -> Markup {
        html! {
            g.shape.(class(self.health)) {
                @match (self.health, self.role) {
                    (Health::Liar, _) => {
                        path.fill d="M0-9L9.5 8H-9.5z" {}
                        path.cut d="M0-2.5v4M0 5v.01" {}
                    }
                    (Health::Silent, _) => path.line d="M-5-5L5 5M5-5L-5 5" {},
                    (Health::Repairing, _) => {
                        circle.line r="6" {}
                        path.fill d="M0-6a6 6 0 0 1 0 12z" {}
                    }
                    (Health::Sound, _) if self.leads => path
                        .fill
                        .leader
                        d="M0-9.5l2.8 6 6.6.8-4.9 4.5 1.3 6.5L0 5.1l-5.8 3.2 1.3-6.5-4.9-4.5 6.6-.8z" {},
                    (Health::Sound, Role::Primary) => circle.fill r="6" {},
                    (Health::Sound, Role::Secondary) => rect
                        .line
                        x="-4.5"
                        y="-4.5"
                        width="9"
                        height="9"
                        rx="2" {},
                }
            }
        }
    }
}
