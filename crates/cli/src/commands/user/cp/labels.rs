//! The metadata that `cp` sets. It is stored as S3 stores it, so S3 clients and the web site see it too.

use anyhow::Result;
use keel::{Attributes, Kind, Timestamp};
use keel_proof::Metadata;

use crate::commands::user::exit::usage;

const USERS_PREFIX: &str = "x-amz-meta-";

/// S3's limit on the names and values of a user's metadata, less the permissions and the time.
const MOST_BYTES: usize = 2048 - 64;

#[derive(clap::Args, Clone)]
pub struct Labels {
    /// Save each file with this label. May be repeated.
    #[arg(long, value_name = "NAME=VALUE", value_parser = pair)]
    metadata: Vec<(String, String)>,
    /// Save each file with this media type, such as text/csv.
    #[arg(long, value_name = "TYPE", value_parser = value)]
    content_type: Option<String>,
}

impl Labels {
    pub fn is_empty(&self) -> bool {
        self.metadata.is_empty() && self.content_type.is_none()
    }

    pub fn to_metadata(&self) -> Result<Metadata> {
        let typed = self.content_type.iter().map(|value| ("content-type".into(), value));
        let labels =
            self.metadata.iter().map(|(name, value)| (format!("{USERS_PREFIX}{name}"), value)).chain(typed);
        let keels = Attributes::new(Kind::File, 0, Timestamp { seconds: 0, nanos: 0 }).to_labels();
        let (mut metadata, mut bytes) = (Metadata::new(), 0);
        for (label, value) in labels {
            let name = label.trim_start_matches(USERS_PREFIX);
            bytes += label.len() + value.len();
            if keels.contains_key(&label) {
                return usage(format!("the label {name} is taken from the file itself"));
            } else if metadata.insert(label.clone(), value.clone().into_bytes().into()).is_some() {
                return usage(format!("the label {name} is given twice"));
            } else if bytes > MOST_BYTES {
                return usage(format!("a file's labels may have at most {MOST_BYTES} bytes in all"));
            }
        }
        Ok(metadata)
    }
}

/// As in S3, a name has no case.
fn pair(text: &str) -> Result<(String, String), String> {
    let (name, text) = text.split_once('=').ok_or("a label looks like sample=S12")?;
    let name = name.trim().to_ascii_lowercase();
    let name = name.strip_prefix(USERS_PREFIX).unwrap_or(&name);
    if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)) {
        return Err("a label's name has only the letters a to z, digits, and - _ .".into());
    }
    Ok((name.into(), value(text)?))
}

fn value(text: &str) -> Result<String, String> {
    let text = text.trim();
    if text.contains(char::is_control) { Err("a label is one line of text".into()) } else { Ok(text.into()) }
}
