//! `lab/bench.toml`: the runs, and the plots that are drawn from their figures.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use serde::Deserialize;

/// For each run's name and each JSON pointer into its report, the time in ms that each repeat gave.
pub type Figures = BTreeMap<String, BTreeMap<String, Vec<f64>>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The arguments of `keel-lab run`, by the run's name.
    pub runs: BTreeMap<String, String>,
    /// By the name of the plot's file.
    pub plots: BTreeMap<String, Plot>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plot {
    pub title: String,
    pub rows: Vec<Row>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Row {
    pub label: String,
    pub run: String,
    /// A JSON pointer into the run's report.
    pub figure: String,
    /// The most that the figure is meant to be, in ms.
    pub bar: Option<f64>,
}

impl Plan {
    pub fn load() -> anyhow::Result<Self> {
        toml::from_str(include_str!("../../../../lab/bench.toml")).context("cannot read lab/bench.toml")
    }

    /// The figures of this run that some plot shows.
    pub fn figures_of(&self, run: &str) -> BTreeSet<&str> {
        let rows = self.plots.values().flat_map(|plot| &plot.rows);
        rows.filter(|row| row.run == run).map(|row| row.figure.as_str()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_row_has_a_run_and_every_run_has_a_row_and_its_workloads() {
        let plan = Plan::load().unwrap();
        for row in plan.plots.values().flat_map(|plot| &plot.rows) {
            assert!(plan.runs.contains_key(&row.run), "no run is named {}", row.run);
        }
        for (name, arguments) in &plan.runs {
            assert!(!plan.figures_of(name).is_empty(), "no plot shows {name}");
            for file in arguments.split(' ').filter(|word| word.ends_with(".toml")) {
                assert!(crate::command::root().join("lab/workloads").join(file).exists(), "{file} is gone");
            }
        }
    }
}
