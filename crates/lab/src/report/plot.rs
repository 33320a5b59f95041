//! A plot over the time of the run, as inline SVG, with the faults marked.

use super::Report;
use crate::clock::seconds;

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 250.0;
const LEFT: f64 = 52.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 22.0;
const BOTTOM: f64 = HEIGHT - 26.0;

pub(super) struct Series {
    pub name: &'static str,
    /// Each second with its value. An infinite value is drawn at the top, with a dot.
    pub points: Vec<(i64, f64)>,
}

#[derive(Clone, Copy)]
pub(super) enum Scale {
    Linear,
    /// For waits, which range from under a millisecond to many seconds.
    Logarithmic,
}

struct Axes {
    from_s: f64,
    until_s: f64,
    scale: Scale,
    /// The values on the vertical axis, from the bottom to the top.
    ticks: Vec<f64>,
}

pub(super) fn draw(report: &Report, title: &str, scale: Scale, series: &[Series]) -> String {
    let values = series
        .iter()
        .flat_map(|each| &each.points)
        .map(|(_, value)| *value)
        .filter(|value| value.is_finite());
    let (low, high) =
        values.fold((f64::MAX, 1.0_f64), |(low, high), value| (low.min(value), high.max(value)));
    let axes = Axes {
        from_s: report.from_s,
        until_s: report.until_s,
        scale,
        ticks: scale.ticks(low.min(high), high),
    };
    let legend: String = series
        .iter()
        .enumerate()
        .map(|(index, each)| format!("<span class=s{index}>{}</span>", each.name))
        .collect();
    let lines: String = series.iter().enumerate().map(|(index, each)| axes.line(index, each)).collect();
    let (grid, marks) = (axes.grid(), axes.marks(report));
    format!(
        "<figure><figcaption><b>{title}</b>{legend}</figcaption>\
         <svg viewBox='0 0 {WIDTH} {HEIGHT}' role=img aria-label='{title}'>{grid}{marks}{lines}</svg></figure>"
    )
}

impl Scale {
    fn ticks(self, low: f64, high: f64) -> Vec<f64> {
        match self {
            Self::Linear => {
                let step = round_step(high / 5.0);
                (0..=(high / step).ceil() as i32).map(|index| f64::from(index) * step).collect()
            }
            Self::Logarithmic => {
                let first = low.max(0.1).log10().floor() as i32;
                (first..=(high.log10().ceil() as i32).max(first + 1))
                    .map(|power| 10_f64.powi(power))
                    .collect()
            }
        }
    }
}

/// The least of 1, 2, 5, 10, 20 and so on that is at least `least`.
fn round_step(least: f64) -> f64 {
    let power = 10_f64.powf(least.max(1.0).log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power).find(|step| *step >= least).unwrap_or(10.0 * power)
}

impl Axes {
    fn x(&self, second: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * ((second - self.from_s) / (self.until_s - self.from_s)).clamp(0.0, 1.0)
    }

    fn y(&self, value: f64) -> f64 {
        let (low, high) = (self.ticks[0], self.ticks[self.ticks.len() - 1]);
        let value = value.clamp(low, high);
        let share = match self.scale {
            Scale::Linear => value / high,
            Scale::Logarithmic => (value / low).ln() / (high / low).ln(),
        };
        BOTTOM - (BOTTOM - TOP) * share
    }

    fn grid(&self) -> String {
        let across = self.ticks.iter().map(|tick| {
            let (y, x) = (self.y(*tick), LEFT - 6.0);
            format!("<path class=grid d='M{LEFT} {y:.1}H{RIGHT}'/><text x={x} y={y:.1} dy=4 text-anchor=end>{tick}</text>")
        });
        let step = round_step((self.until_s - self.from_s) / 8.0);
        let along = ((self.from_s / step).ceil() as i32..=(self.until_s / step) as i32).map(|index| {
            let second = f64::from(index) * step;
            format!("<text x={:.1} y={} text-anchor=middle>{second} s</text>", self.x(second), BOTTOM + 18.0)
        });
        across.chain(along).collect()
    }

    fn marks(&self, report: &Report) -> String {
        let faults = report.conditions.faults.iter().enumerate().map(|(index, fault)| {
            let x = self.x(seconds(fault.at_us));
            let width = fault.until_us.map_or(0.0, |until| self.x(seconds(until)) - x);
            // Each label is lower than the last, since faults often begin together.
            let y = TOP - 6.0 + 13.0 * (index % 4) as f64 + if index % 4 > 0 { 5.0 } else { 0.0 };
            let (anchor, dx) = if x > RIGHT - 80.0 { ("end", -4) } else { ("start", 4) };
            format!(
                "<g class=fault><rect x={x:.1} y={TOP} width={width:.1} height={} /><path d='M{x:.1} 6V{BOTTOM}'/>\
                 <text x={x:.1} y={y} dx={dx} text-anchor={anchor}>{}</text></g>",
                BOTTOM - TOP,
                fault.kind,
            )
        });
        let leaders = report.conditions.leader_changes.iter();
        let leaders = leaders.map(|change| {
            format!("<path class=leader d='M{:.1} {BOTTOM}m0 -7l4 7h-8z'/>", self.x(seconds(change.at_us)))
        });
        faults.chain(leaders).collect()
    }

    fn line(&self, index: usize, series: &Series) -> String {
        let place = |(second, value): &(i64, f64)| (self.x(*second as f64 + 0.5), self.y(*value));
        let points: String =
            series.points.iter().map(place).map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
        let never = series.points.iter().filter(|(_, value)| value.is_infinite()).map(place);
        let dots: String = never.map(|(x, y)| format!("<circle cx={x:.1} cy={y:.1} r=3 />")).collect();
        format!("<g class=s{index}><polyline points='{points}'/>{dots}</g>")
    }
}
