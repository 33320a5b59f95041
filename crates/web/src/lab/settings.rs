//! The file that sets a lab's site up.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytesize::ByteSize;
use keel_proof::Document;
use keel_proof::charter::Charter;
use reqwest::Url;
use serde::Deserialize;

use crate::fetch::{is_loopback, is_safe};

const USUAL_QUOTA: &str = "100 GB";

pub struct LabSettings {
    /// Where people reach the site, with no final slash. `None` means where it listens.
    pub address: Option<String>,
    pub charter: Charter,
    /// The quota of each project that is created on the site.
    pub quota: u64,
    pub provider: ProviderSettings,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProviderSettings {
    pub issuer: String,
    /// People are known by their issuer, so this keeps them when the provider moves.
    pub first_issuer: Option<String>,
    pub client_id: String,
    pub client_secret: String,
    /// Beside `openid`, `profile` and `email`.
    #[serde(default)]
    pub scopes: Vec<String>,
    /// Each of these claims must have this value, or be a list that has it.
    #[serde(default)]
    pub require: BTreeMap<String, String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    address: String,
    charter: PathBuf,
    quota: Option<String>,
    provider: ProviderSettings,
}

impl LabSettings {
    pub fn read(file: &Path) -> io::Result<Self> {
        // The parser's own report quotes the line, which may have the secret.
        let text = fs::read_to_string(file)?;
        let written: Written = toml::from_str(&text).map_err(|error| {
            let line = text[..error.span().unwrap_or_default().start].matches('\n').count() + 1;
            io::Error::other(format!("line {line}: {}", error.message()))
        })?;
        let address = safe_url("address", &written.address)?;
        if address.path() != "/" || address.query().is_some() {
            return Err(io::Error::other("the address must have no path"));
        }
        let issuer = safe_url("issuer", &written.provider.issuer)?;
        // No browser on another machine can reach a provider on loopback.
        if written.provider.require.is_empty() && !is_loopback(&issuer) {
            return Err(io::Error::other(format!(
                "say who may enrol: under [provider], give the claims that an account needs, as in `require = {{ groups = \
                 \"ocean-lab\" }}`. To let every account enrol, write `require = {{ iss = {:?} }}`",
                written.provider.issuer
            )));
        }
        let quota = written.quota.as_deref().unwrap_or(USUAL_QUOTA).parse::<ByteSize>();
        Ok(Self {
            address: Some(address.origin().ascii_serialization()),
            charter: read_charter(&file.with_file_name("").join(written.charter))?,
            quota: quota.map_err(|_| io::Error::other("the quota must be a size, such as \"100 GB\""))?.0,
            provider: written.provider,
        })
    }
}

fn safe_url(what: &str, text: &str) -> io::Result<Url> {
    let url = Url::parse(text).ok().filter(is_safe);
    url.ok_or_else(|| {
        io::Error::other(format!("the {what} must begin with https://, unless it is on loopback"))
    })
}

fn read_charter(file: &Path) -> io::Result<Charter> {
    let charter = fs::read(file).and_then(|text| Charter::from_text(&text).map_err(io::Error::other));
    charter.map_err(|why| io::Error::other(format!("the charter {}: {why}", file.display())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_does_not_start_until_its_settings_say_who_may_enrol() {
        let folder = tempfile::tempdir().unwrap();
        let complaint = |more: &str| {
            let file = folder.path().join("site.toml");
            let site = "address = 'https://lab.example'\ncharter = 'none'";
            let provider = "issuer = 'https://uni.example'\nclient_id = 'a'\nclient_secret = 'b'";
            fs::write(&file, format!("{site}\n[provider]\n{provider}\n{more}")).unwrap();
            LabSettings::read(&file).err().unwrap().to_string()
        };
        for silent in ["", "require = {}", "[provider.require]"] {
            assert!(complaint(silent).starts_with("say who may enrol"), "{silent}");
        }
        // The charter is read last.
        for clear in ["require = { groups = 'lab' }", "require = { iss = 'https://uni.example' }"] {
            assert!(complaint(clear).starts_with("the charter"), "{clear}");
        }
    }
}
