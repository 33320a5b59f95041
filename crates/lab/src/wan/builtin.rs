//! Delay and cut-offs in user space. A server applies them to the connections that it accepts.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keel_net::Dialer;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::formats::workload::FaultKind;
use crate::plan::{Binding, Plan, Seat, Wan};

/// How one server is joined to everyone else.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reach {
    server: u32,
    site: usize,
    /// One way, by site. All zero unless the delay is builtin.
    delays: Vec<Duration>,
    cut_offs: Vec<Binding>,
}

pub struct Builtin {
    pub reach: Reach,
    /// No fault holds until it is set.
    pub clock: Arc<OnceLock<Clock>>,
}

impl Reach {
    pub fn of(plan: &Plan, seat: &Seat) -> Self {
        let setup = &plan.setup;
        let delay = |site| match setup.wan {
            Wan::Builtin => Duration::from_secs_f64(setup.topology.delay_ms(seat.site, site) / 1e3),
            Wan::Netem | Wan::None => Duration::ZERO,
        };
        Self {
            server: seat.id.0,
            site: seat.site,
            delays: (0..setup.sites()).map(delay).collect(),
            cut_offs: plan.faults.iter().filter(|fault| fault.kind == FaultKind::CutOff).cloned().collect(),
        }
    }

    /// Whether the links can be left alone.
    pub fn is_direct(&self) -> bool {
        self.cut_offs.is_empty() && self.delays.iter().all(Duration::is_zero)
    }

    /// A site that is cut off stays whole, users included. A server that is cut off is alone.
    fn severs(&self, cut: &Binding, dialer: Dialer) -> bool {
        match cut.site {
            Some(site) => (self.site == site) != (usize::from(dialer.site.0) == site),
            None => cut.servers.contains(&self.server) || dialer.server.is_some_and(|from| cut.takes(from)),
        }
    }
}

impl keel_net::Wan for Builtin {
    fn delay(&self, dialer: Dialer) -> Option<Duration> {
        let holds = |cut: &Binding| self.clock.get().is_some_and(|clock| cut.holds_at(clock.now()));
        let cut_off = self.reach.cut_offs.iter().any(|cut| self.reach.severs(cut, dialer) && holds(cut));
        (!cut_off).then(|| self.reach.delays.get(usize::from(dialer.site.0)).copied().unwrap_or_default())
    }

    fn spares(&self, dialer: Dialer) -> bool {
        self.reach.cut_offs.is_empty() && self.delay(dialer) == Some(Duration::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use keel_net::Wan;
    use keel_proof::{ServerId, SiteId};

    use super::*;
    use crate::clock::{SECOND, unix_us};

    /// Whether server 0, at site 0, hears a user at its site, a user elsewhere, and server 1 elsewhere.
    fn hears(site: Option<usize>, server: u32, at: i64) -> [bool; 3] {
        let (kind, servers) = (FaultKind::CutOff, [server].into());
        let cut = Binding { index: 0, kind, at, until: None, servers, site, delay_ms: None };
        let reach = Reach { server: 0, site: 0, delays: vec![Duration::ZERO; 2], cut_offs: vec![cut] };
        let wan = Builtin { reach, clock: Arc::new(Clock::starting_at(unix_us()).into()) };
        [(0, None), (1, None), (1, Some(ServerId(1)))]
            .map(|(site, server)| wan.delay(Dialer { site: SiteId(site), server }).is_some())
    }

    #[test]
    fn a_site_keeps_its_users_and_a_server_is_alone() {
        assert_eq!(hears(Some(0), 0, -SECOND), [true, false, false]);
        assert_eq!(hears(Some(1), 1, -SECOND), [true, false, false]);
        assert_eq!(hears(None, 0, -SECOND), [false, false, false]);
        assert_eq!(hears(None, 1, -SECOND), [true, true, false]);
        assert_eq!(hears(None, 0, 1000 * SECOND), [true, true, true]);
    }
}
