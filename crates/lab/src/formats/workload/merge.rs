//! Merges workload files, and traces an invalid value in the result back to the file that it came from.

use std::path::Path;

use anyhow::Result;
use toml::{Table, Value};

use super::Workload;
use crate::formats::document::{self, InvalidKey};
use crate::formats::topology::Topology;

impl Workload {
    /// Reads and merges the files. Each of `settings` is one more line of TOML, which comes after the files.
    pub fn load(files: &[impl AsRef<Path>], settings: &[String], topology: &Topology) -> Result<Self> {
        let read = |file: &Path| Ok((file.display().to_string(), document::read(file)?));
        let mut texts = files.iter().map(|file| read(file.as_ref())).collect::<Result<Vec<_>>>()?;
        texts.extend(settings.iter().map(|line| (format!("--set {line}"), line.clone())));
        Self::parse(texts.iter().map(|(name, text)| (name.as_str(), text.as_str())), topology)
    }

    /// Merges workloads, given the name and the text of each file.
    pub fn parse<'a>(
        files: impl IntoIterator<Item = (&'a str, &'a str)>,
        topology: &Topology,
    ) -> Result<Self> {
        let (mut tables, mut parts) = (Vec::new(), Vec::new());
        let usual_f = if topology.sites.len() < 7 { 1 } else { 2 };
        let mut merged = Table::from_iter([("faults_tolerated".into(), usual_f.into())]);
        for (name, text) in files {
            let table = document::parse(name, text)?;
            parts.push((
                name,
                document::decode::<Self>(table.clone()).map_err(|invalid| invalid.in_file(name))?,
            ));
            merge(&mut merged, table.clone());
            tables.push((name, table));
        }
        let whole = document::decode::<Self>(merged);
        let whole = whole
            .and_then(|whole| whole.check_settings(topology).map(|()| whole))
            .map_err(|invalid| blame(invalid, &tables))?;
        for (name, part) in parts {
            part.check_lists(topology, whole.projects).map_err(|invalid| invalid.in_file(name))?;
        }
        Ok(whole)
    }
}

fn merge(earlier: &mut Table, later: Table) {
    for (key, value) in later {
        match (earlier.get_mut(&key), value) {
            (Some(Value::Table(table)), Value::Table(more)) => merge(table, more),
            (Some(Value::Array(list)), Value::Array(more)) => list.extend(more),
            (_, value) => drop(earlier.insert(key, value)),
        }
    }
}

/// Reports the error against the last file that sets the key. If none does, the default is invalid, and all are
/// named.
fn blame(invalid: InvalidKey, tables: &[(&str, Table)]) -> anyhow::Error {
    let sets = |table: &Table| {
        let mut parts = invalid.key.split('.');
        let first = parts.next().and_then(|part| table.get(part));
        parts.fold(first, |value, part| value?.get(part)).is_some()
    };
    let all = || tables.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(" + ");
    let file =
        tables.iter().rev().find(|(_, table)| sets(table)).map_or_else(all, |(name, _)| (*name).into());
    invalid.in_file(&file)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(first: &str, second: &str) -> Result<Workload> {
        Workload::parse([("a.toml", first), ("b.toml", second)], &Topology::tidewater())
    }

    #[test]
    fn later_values_win_and_lists_add_up() {
        let stream = "[[traffic]]\nop = 'read'\nper_s = 5";
        let first = format!("seed = 7\n[cluster]\nsign_ms = 80\nsync_ms = 1\n{stream}");
        let workload = parse(&first, &format!("[cluster]\nsync_ms = 5\n{stream}")).unwrap();
        assert_eq!((workload.seed, workload.cluster.sign_ms, workload.cluster.sync_ms), (7, 80.0, 5.0));
        assert_eq!(workload.traffic.len(), 2);
    }

    #[test]
    fn an_error_names_the_file_the_key_and_the_reason() {
        for (text, expected) in [
            ("[cluster]\nsing_ms = 1", "a.toml: cluster.sing_ms: unknown field"),
            ("[network]\nloss_percent = 101", "a.toml: network.loss_percent: must be from 0 to 100"),
            (
                "fault = [{ at_s = 1, do = 'degrade', target = { site = 'tokyo' } }]",
                "a.toml: fault[0].do: needs loss_percent, mbit_s or both",
            ),
            (
                "fault = [{ at_s = 1, do = 'degrade', mbit_s = 5, target = { role = 'leader' } }]",
                "a.toml: fault[0].target: must be a site alone",
            ),
            ("users = 'many'", "a.toml: users: invalid type"),
            ("faults_tolerated = 3", "a.toml: faults_tolerated: needs 10 sites"),
            ("[[traffic]]\nop = 'sav'\nper_s = 1", "a.toml: traffic[0].op: unknown variant"),
            (
                "[[traffic]]\nop = 'save'\nper_s = 1\nat_home = 2",
                "a.toml: traffic[0].at_home: must be from 0 to 1",
            ),
            (
                "projects = 2\n[[traffic]]\nop = 'save'\nper_s = 1\nproject_at = 'tokyo'",
                "a.toml: traffic[0].project_at: tokyo is the home of none of the 2 projects",
            ),
            (
                "[[fault]]\nat_s = 1\ndo = 'kill'\ntarget = { site = 'oslo' }",
                "a.toml: fault[0].target.site: oslo",
            ),
        ] {
            let error = parse(text, "seed = 2").unwrap_err().to_string();
            assert!(error.starts_with(expected), "{error}");
        }
    }

    #[test]
    fn f_is_1_by_default_where_the_sites_allow_no_more() {
        let four = Topology { sites: ["a", "b", "c", "d"].map(Into::into).into(), ..Topology::default() };
        assert_eq!(Workload::parse([], &four).unwrap().faults_tolerated, 1);
        assert_eq!(parse("", "").unwrap().faults_tolerated, 2);
    }

    #[test]
    fn every_shipped_workload_loads() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../lab/workloads");
        for entry in folder.read_dir().unwrap() {
            let files = [folder.join("quiet.toml"), entry.unwrap().path()];
            Workload::load(&files, &[], &Topology::tidewater()).unwrap();
        }
    }
}
