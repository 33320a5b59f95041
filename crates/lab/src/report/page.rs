//! `report.html`: one file, with no script and nothing to fetch.

use super::Report;
use super::percentiles::Percentiles;
use super::plot::{Scale, Series, draw};
use super::progress::{Flow, Second};
use super::tables::Table;
use super::waits::Figure;

pub(super) fn of(report: &Report, tables: &[Table]) -> String {
    let (class, verdict) = match (report.promises_kept, report.conditions.void.is_empty()) {
        (false, _) => ("bad", "A promise was broken"),
        (true, false) => ("bad", "The run is void"),
        (true, true) => ("good", "Every promise was kept"),
    };
    let (summary, rest): (Vec<_>, Vec<_>) = tables.iter().partition(|table| table.title == "Summary");
    let [summary, rest] = [summary, rest].map(|tables| tables.into_iter().map(html).collect::<String>());
    let (style, command, plots) =
        (include_str!("page.css"), escaped(&report.conditions.command), plots(report));
    format!(
        "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>\
         <title>Keel lab report</title><style>{style}</style>\
         <h1>Keel lab report <span class={class}>{verdict}</span></h1><p><code>{command}</code></p>{summary}\
         <h2>Second by second</h2><p>Red lines are faults. A triangle is a new leader. \
         A dot at the top is an operation that got no answer.</p><div class=plots>{plots}</div>{rest}</html>\n"
    )
}

fn plots(report: &Report) -> String {
    let waits = |title, figure: &Option<Figure>| {
        let seconds = &figure.as_ref()?.each_second;
        let series = |name, pick: fn(&Percentiles) -> f64| Series {
            name,
            points: seconds.iter().map(|(at, all)| (*at, pick(all))).collect(),
        };
        let series =
            [series("median", |all| all.p50), series("p99", |all| all.p99), series("most", |all| all.max)];
        Some(draw(report, title, Scale::Logarithmic, &series))
    };
    let flow = |title, of: fn(&Second) -> &Flow| {
        let series = |name, pick: fn(&Flow) -> usize| Series {
            name,
            points: report.seconds.iter().map(|each| (each.second, pick(of(each)) as f64)).collect(),
        };
        let offered = report.seconds.iter().any(|second| of(second).due > 0);
        offered.then(|| {
            draw(
                report,
                title,
                Scale::Linear,
                &[series("due", |flow| flow.due), series("answered", |flow| flow.answered)],
            )
        })
    };
    let plots = [
        waits("Small saves: excess, ms", &report.waits.small_save_excess),
        waits("Small saves: wait, ms", &report.waits.small_save_wait),
        waits("Plain reads: wait, ms", &report.waits.plain_read_wait),
        waits("Fresh reads: wait, ms", &report.waits.fresh_read_wait),
        flow("Updates a second", |second| &second.updates),
        flow("Reads a second", |second| &second.reads),
    ];
    plots.into_iter().flatten().collect()
}

fn html(table: &Table) -> String {
    let header: String = table.header.iter().map(|cell| format!("<th>{}", escaped(cell))).collect();
    let row = |row: &Vec<String>| {
        format!("<tr>{}", row.iter().map(|cell| format!("<td>{}", escaped(cell))).collect::<String>())
    };
    let rows: String = table.rows.iter().map(row).collect();
    let class = if header.is_empty() { "words" } else { "numbers" };
    format!("<h2>{}</h2><div class={class}><table><tr>{header}{rows}</table></div>", table.title)
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
