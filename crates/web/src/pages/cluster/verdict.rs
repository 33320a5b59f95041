//! The line at the top of the cluster's page. It says that rings save only while there is recent proof of that.

use keel_admin::status::Severity;
use maud::{Markup, html};

use crate::pages::parts::{Icon, icon};
use keel_admin::monitor::{Health, Report};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Asking,
    Well,
    NeedsAttention,
    Unknown,
    TestFails,
    Stopped,
}

impl Verdict {
    pub fn of(report: &Report) -> Self {
        let surveyed = report.snapshot.as_ref().map(|snapshot| {
            let has_liar = snapshot.servers.values().any(|server| server.health == Health::Liar);
            snapshot.status.verdict.max(if has_liar { Severity::Degraded } else { Severity::Fine })
        });
        match (report.pulse, surveyed) {
            (Some(pulse), _) if pulse.has_stopped => Self::Stopped,
            (_, Some(Severity::Stopped)) => Self::Stopped,
            _ if matches!(report.save_waits.0.back(), Some((_, None))) => Self::TestFails,
            (Some(pulse), _) if pulse.is_overdue() => Self::Unknown,
            (_, None) => Self::Asking,
            (_, Some(Severity::Degraded)) => Self::NeedsAttention,
            (_, Some(Severity::Fine)) => Self::Well,
        }
    }

    pub fn show(self, report: &Report) -> Markup {
        let (tone, symbol, words) = match self {
            Self::Asking => return html! { h1 { "Asking the servers…" } },
            Self::Well => ("good", Icon::Shield, "All is well"),
            Self::NeedsAttention => {
                ("warn", Icon::Warning, "Every ring is saving, but the cluster needs attention")
            }
            Self::Unknown => ("warn", Icon::Warning, "Some rings may have stopped saving. Still checking…"),
            Self::TestFails => ("bad", Icon::Cross, "A test save from this site has failed"),
            Self::Stopped => ("bad", Icon::Cross, "Some rings are not saving"),
        };
        html! {
            h1.verdict.(tone) {
                (icon(symbol))
                span { (words) }
            }
            @if let Some(snapshot) = &report.snapshot {
                p.faint {
                    (snapshot.directory.sites.len())
                    " sites, "
                    (snapshot.rings.len())
                    " rings, and "
                    (snapshot.status.servers.iter().filter(|server| server.answers).count())
                    " of "
                    (snapshot.servers.len())
                    " servers answering at the last survey"
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use keel_proof::Time;

    use super::*;
    use keel_admin::monitor::Pulse;

    #[test]
    fn the_verdict_does_not_wait_for_a_survey_to_end() {
        let verdict = |lasts, has_stopped, test_save| {
            let pulse = Pulse { holds_until: Instant::now() + Duration::from_secs(lasts), has_stopped };
            let mut report = Report { pulse: Some(pulse), ..Report::default() };
            report.save_waits.0.extend([(Time(0), None), (Time(1), test_save)]);
            Verdict::of(&report)
        };
        assert_eq!(verdict(3600, false, Some(1.0)), Verdict::Asking);
        assert_eq!(verdict(0, false, Some(1.0)), Verdict::Unknown);
        assert_eq!(verdict(3600, false, None), Verdict::TestFails);
        assert_eq!(verdict(3600, true, Some(1.0)), Verdict::Stopped);
    }
}
