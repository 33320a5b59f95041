//! Formatting results, as text for people and as JSON for programs.

use std::borrow::Borrow;
use std::io::{self, BufWriter, Write};
use std::time::Duration;

pub use keel::printable;
use keel::{Address, Attributes, Certified};
pub use keel_admin::words::{date, signers, signers_of, size};
use keel_proof::{Certificate, Committee, Directory, Version, VersionNumber};
use serde_json::{Value, json};

/// One result, in both forms.
pub struct Line {
    pub text: String,
    pub json: Value,
}

impl Line {
    /// Whether the result is about a folder itself, which a count of files leaves out.
    pub fn is_of_folder(&self) -> bool {
        self.json["folder"] == true || self.json["url"].as_str().is_some_and(|url| url.ends_with('/'))
    }
}

pub fn print(lines: impl IntoIterator<Item = impl Borrow<Line>>, as_json: bool) -> anyhow::Result<()> {
    write(io::stdout().lock(), lines, as_json)
}

pub fn write(
    out: impl Write,
    lines: impl IntoIterator<Item = impl Borrow<Line>>,
    as_json: bool,
) -> anyhow::Result<()> {
    let mut out = BufWriter::new(out);
    for line in lines {
        let Line { text, json } = line.borrow();
        if as_json { writeln!(out, "{json}")? } else { writeln!(out, "{text}")? }
    }
    Ok(out.flush()?)
}

pub fn table(rows: &[(&str, String)]) -> String {
    rows.iter().map(|(name, value)| format!("{name:<10} {value}")).collect::<Vec<_>>().join("\n")
}

/// A count with its size, as in "3 files, 1.2 MB".
pub fn amount(count: u64, thing: &str, bytes: u64) -> String {
    format!("{count} {thing}{}, {}", if count == 1 { "" } else { "s" }, size(bytes))
}

/// A length of time, in units that cannot be misread.
pub fn age(seconds: u64) -> String {
    let text = humantime::format_duration(Duration::from_secs(seconds)).to_string();
    let parts =
        text.split(' ').map(|part| if part.ends_with('m') { format!("{part}in") } else { part.into() });
    Vec::from_iter(parts).join(" ")
}

pub fn certificate<T>(directory: &Directory, evidence: &Certified<T>) -> Value {
    bare_certificate(directory, &evidence.certificate)
}

pub fn bare_certificate(directory: &Directory, certificate: &Certificate) -> Value {
    let header = &certificate.header;
    json!({
        "ring": header.ring.to_string(),
        "epoch": header.epoch.0,
        "height": header.height.0,
        "time": date(header.time),
        "signers": signers_of(directory, certificate),
    })
}

pub fn version(address: &Address, version: &Version) -> Value {
    let metadata =
        version.metadata.iter().map(|(name, value)| (name.clone(), json!(String::from_utf8_lossy(value))));
    json!({
        "url": address.url(),
        "path": address.path,
        "version": version.number.0,
        "restores": version.stack.restores.map(|restored| restored.number.0),
        "kind": version.content.map(|_| Attributes::of_version(&address.path, version).kind.name()),
        "deleted": version.content.is_none(),
        "size": version.content.map(|content| content.size),
        "root": version.content.map(|content| content.root.to_string()),
        "time": date(version.time),
        "author": version.author.to_string(),
        "request": version.request.to_string(),
        "metadata": metadata.collect::<serde_json::Map<_, _>>(),
    })
}

/// The result line for an update that has made this version. `did` is its verb, such as "saved".
pub fn update(
    directory: &Directory,
    did: &str,
    address: &Address,
    number: VersionNumber,
    certificate: &Certificate,
) -> Line {
    let signers = signers_of(directory, certificate).join(", ");
    Line {
        text: format!("{did} {address} as version {number}, signed by {signers}"),
        json: json!({
            "url": address.url(),
            "outcome": did,
            "version": number.0,
            "certificate": bare_certificate(directory, certificate),
        }),
    }
}

/// The sites whose members signed.
pub fn signing_sites(directory: &Directory, committee: &Committee, certificate: &Certificate) -> Vec<String> {
    let members = certificate.votes.iter().filter_map(|(server, _)| committee.member(*server).ok());
    members.map(|member| directory.site_name(member.site)).collect()
}

#[cfg(test)]
mod tests {
    use keel_proof::Time;

    use super::*;

    #[test]
    fn hostile_names_and_times_are_shown_harmlessly() {
        assert_eq!(printable("résumé\n\x1b[2J"), "résumé\\n\\u{1b}[2J");
        assert_eq!(date(Time(u64::MAX)), "9999-12-31T23:59:59Z");
    }
}
