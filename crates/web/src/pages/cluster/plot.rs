//! A plot of two series against time. The lines stretch with the page, so the labels are HTML around the SVG.

use std::fmt::Write;
use std::time::Duration;

use keel_proof::Time;
use maud::{Markup, html};

use keel_admin::monitor::Series;

/// The width and height of the SVG's coordinate space.
const SIDE: f64 = 1000.0;

struct Axes {
    now: Time,
    span: Duration,
    top: f64,
}

pub fn plot(title: &str, unit: &str, series: [(&str, &Series); 2]) -> Markup {
    let samples = || series.iter().flat_map(|(_, series)| &series.0);
    let now = keel_net::now();
    let oldest = samples().map(|(time, _)| now.since(*time)).max().unwrap_or_default();
    let minutes = oldest.as_secs() / 60 + 1;
    let top = round_up(samples().filter_map(|(_, value)| *value).fold(0.0, f64::max));
    let axes = Axes { now, span: Duration::from_secs(60 * minutes), top };
    html! {
        figure.card.plot {
            figcaption {
                h2 { (title) }
                @for (index, (label, series)) in series.iter().enumerate() {
                    span.series.second[index == 1] {
                        (label)
                        " "
                        strong {
                            @match series.0.back() {
                                Some((_, Some(value))) => (format!("{value:.0} {unit}")),
                                Some((_, None)) => span.bad { "failed" },
                                None => "…",
                            }
                        }
                    }
                }
            }
            div.y aria-hidden="true" {
                span { (top) }
                span { (top / 2.0) }
                span { "0" }
            }
            svg viewBox={ "0 0 " (SIDE) " " (SIDE) } preserveAspectRatio="none" aria-hidden="true" {
                path.grid d={ "M0 0H" (SIDE) "M0 " (SIDE / 2.0) "H" (SIDE) "M0 " (SIDE) "H" (SIDE) } {}
                @for (time, _) in samples().filter(|(_, value)| value.is_none()) {
                    path.failed d={ "M" (axes.x(*time)) " 0V" (SIDE) } {}
                }
                path.series.second d=(axes.line(series[1].1)) {}
                path.series d=(axes.line(series[0].1)) {}
            }
            div.x aria-hidden="true" {
                span { (minutes) " min ago" }
                span { "now" }
            }
        }
    }
}

impl Axes {
    fn x(&self, time: Time) -> f64 {
        (SIDE * (1.0 - self.now.since(time).div_duration_f64(self.span))).round()
    }

    /// The SVG path of a series. A failed test leaves a gap.
    fn line(&self, series: &Series) -> String {
        let (mut path, mut command) = (String::new(), 'M');
        for (time, value) in &series.0 {
            if let Some(value) = value {
                _ = write!(path, "{command}{} {:.0}", self.x(*time), SIDE * (1.0 - value / self.top));
            }
            command = if value.is_some() { 'L' } else { 'M' };
        }
        path
    }
}

/// Rounds up to the next of 2, 4, 6, 8, 10, 20, 40 and so on, so that half of the result is a round number too.
fn round_up(value: f64) -> f64 {
    let step = 2.0 * 10_f64.powf(value.max(1.0).log10().floor());
    (value.max(1.0) / step).ceil() * step
}
