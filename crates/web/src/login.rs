//! The machine's side of `keel login URL`, and of `keel link open`.
//!
//! A login makes a ticket, whose public half its user pastes into the site. The site's key for her then invites that ticket.
//! A link would be easier, but then anyone could send her one for a ticket of his own.

use std::io;
use std::time::Duration;

use axum::http::{Request, StatusCode};
use keel::{DeviceInvite, Welcome};
use keel_proof::{DirectoryFile, Document, PublicKey, SecretKey};
use reqwest::Url;

use crate::fetch::{Fetcher, is_safe};

const PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(900);

pub struct Login {
    site: String,
    fetcher: Fetcher,
    ticket: SecretKey,
}

impl Login {
    /// Fails unless a lab's site answers at this address, which may be of any of its pages.
    pub async fn begin(address: &str) -> io::Result<Self> {
        let url = Url::parse(address).ok().filter(is_safe);
        let url = url.ok_or_else(|| io::Error::other("a site's address begins with https://"))?;
        let site = url.origin().ascii_serialization();
        let login = Self { site, fetcher: Fetcher::towards(&url)?, ticket: keel_net::random_key() };
        login.ask().await.map(|_| login)
    }

    /// Where the user pastes the [code](Self::code).
    pub fn page(&self) -> String {
        format!("{}/devices", self.site)
    }

    pub fn code(&self) -> PublicKey {
        self.ticket.public()
    }

    pub async fn wait(&self) -> io::Result<DeviceInvite> {
        let wait = async {
            loop {
                tokio::time::sleep(PAUSE).await;
                if let Some(welcome) = self.ask().await? {
                    return Ok(DeviceInvite { welcome, ticket: self.ticket.seed() });
                }
            }
        };
        tokio::time::timeout(PATIENCE, wait)
            .await
            .map_err(|_| io::Error::other("nobody has pasted the code in 15 minutes"))?
    }

    async fn ask(&self) -> io::Result<Option<Welcome>> {
        let request = Request::get(format!("{}/welcome/{}", self.site, self.code())).body(Vec::new());
        let answer = self.fetcher.clone().fetch(request.map_err(io::Error::other)?).await?;
        match answer.status() {
            StatusCode::NO_CONTENT => Ok(None),
            StatusCode::OK => {
                Welcome::from_text(answer.body()).map(Some).map_err(|_| not_a_site("another page"))
            }
            status => Err(not_a_site(status)),
        }
    }
}

fn not_a_site(answer: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("it answers with {answer}, and not as a lab's site does"))
}

/// The cluster that a link's site says it belongs to. The link itself shows whether that is true. `None` if the site says
/// that the link does not work.
pub async fn cluster_at(link: &str) -> io::Result<Option<DirectoryFile>> {
    let url = Url::parse(&format!("{link}?cluster")).map_err(io::Error::other)?;
    let request = Request::get(url.as_str()).body(Vec::new()).map_err(io::Error::other)?;
    let answer = Fetcher::towards(&url)?.fetch(request).await?;
    if answer.status() == StatusCode::NOT_FOUND {
        return Ok(None);
    }
    DirectoryFile::from_text(answer.body()).map(Some).map_err(|_| not_a_site(answer.status()))
}
