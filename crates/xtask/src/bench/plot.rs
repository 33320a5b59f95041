//! A plot with one row for each figure, and in it one dot for each repeat, so that the worse runs show too.

use std::ops::Range;

use anyhow::Context;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use super::plan::{Figures, Plot};

/// The horizontal axis, in ms. A figure outside it is drawn at its end.
const AXIS_MS: Range<f64> = 0.1..10_000.0;

const DOT: RGBColor = RGBColor(31, 100, 170);
const BAR: RGBColor = RGBColor(200, 50, 40);

/// Returns the plot as SVG.
pub fn draw(plot: &Plot, figures: &Figures) -> anyhow::Result<String> {
    let mut svg = String::new();
    let rows = plot.rows.len() as f64;
    let canvas =
        SVGBackend::with_string(&mut svg, (860, 90 + 30 * plot.rows.len() as u32)).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .caption(&plot.title, ("sans-serif", 20))
        .margin(8)
        .margin_left(280)
        .margin_right(170)
        .x_label_area_size(42)
        .build_cartesian_2d(AXIS_MS.log_scale(), 0.0..rows)?;
    chart
        .configure_mesh()
        .disable_y_mesh()
        .max_light_lines(0)
        .x_label_formatter(&|ms| ms.to_string())
        .x_desc("ms. Each dot is one run, and a red line is the bar.")
        .label_style(("sans-serif", 16))
        .draw()?;

    for (index, row) in plot.rows.iter().enumerate() {
        let values = figures.get(&row.run).and_then(|run| run.get(&row.figure));
        let values =
            values.with_context(|| format!("{0} has not been run: try `cargo xtask bench {0}`", row.run))?;
        let y = rows - index as f64 - 0.5;
        let dot = |ms: &f64| Circle::new((ms.clamp(AXIS_MS.start, AXIS_MS.end), y), 5, DOT.mix(0.6).filled());
        chart.draw_series(values.iter().map(dot))?;
        let line = |ms| PathElement::new([(ms, y - 0.4), (ms, y + 0.4)], BAR.stroke_width(2));
        chart.draw_series(row.bar.map(line))?;

        let style = |side| TextStyle::from(("sans-serif", 16)).pos(Pos::new(side, VPos::Center));
        let (left, right) =
            (chart.backend_coord(&(AXIS_MS.start, y)), chart.backend_coord(&(AXIS_MS.end, y)));
        canvas.draw_text(&row.label, &style(HPos::Right), (left.0 - 10, left.1))?;
        canvas.draw_text(&in_words(values), &style(HPos::Left), (right.0 + 10, right.1))?;
    }
    canvas.present()?;
    drop((chart, canvas));
    Ok(svg)
}

/// The range of the values, such as "203 to 253 ms".
fn in_words(values: &[f64]) -> String {
    let rounded = |ms: f64| if ms < 10.0 { format!("{ms:.1}") } else { format!("{ms:.0}") };
    let least = rounded(values.iter().copied().fold(f64::INFINITY, f64::min));
    match values.iter().copied().fold(0.0, f64::max) {
        f64::INFINITY => "some got no answer".into(),
        most if rounded(most) == least => format!("{least} ms"),
        most => format!("{least} to {} ms", rounded(most)),
    }
}
