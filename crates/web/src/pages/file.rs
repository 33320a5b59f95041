//! One version of a file: a preview, the sites that signed for it, and the file's history.

use axum::extract::Query;
use futures_util::TryFutureExt;
use keel::{Attributes, Certified, Kind, printable};
use keel_admin::words::size;
use keel_proof::{Right, Version, VersionNumber};
use maud::{Markup, html};
use serde::Deserialize;

use super::frame::{Tab, project_page};
use super::parts::image_type;
use super::parts::{Icon, People, icon, name_of, signers, time};
use super::sharing::share_button;
use crate::account::Target;
use crate::failure::Result;
use crate::links::with;
use crate::retention::Retention;

const PAGE_VERSIONS: u32 = 20;
const TEXT_PREVIEW_BYTES: u64 = 64_000;
const IMAGE_PREVIEW_BYTES: u64 = 50_000_000;

#[derive(Deserialize)]
pub struct View {
    /// The history starts below this version.
    before: Option<u64>,
    /// The version that the user has just restored.
    restored: Option<u64>,
}

pub async fn file(target: Target, Query(view): Query<View>) -> Result<Markup> {
    let path = target.path();
    let links = target.links();
    let ((version, evidence), newest, history, right, retention) = tokio::try_join!(
        target.version(),
        target.project.versions(path, None, 1).err_into(),
        target.project.versions(path, view.before.map(VersionNumber), PAGE_VERSIONS).err_into(),
        target.right(),
        Retention::of(&target),
    )?;
    let latest = newest.first().map_or(version.number, |newest| newest.number.max(version.number));
    let authors = history.iter().chain([&version]).map(|version| version.author).collect();
    let (people, (preview, bytes)) =
        tokio::join!(People::of(target.keel(), authors), preview_and_size(&target, &version));
    let may_write = right >= Some(Right::Write);
    let history =
        history_list(&target, &history, version.number, view.before, &people, may_write.then_some(latest));

    let main = html! {
        @if let Some(restored) = view.restored {
            p.notice.good role="status" { "Version " (restored) " is back, as a new version." }
        }
        @if version.number != latest {
            p.notice {
                "This is version "
                (version.number)
                ". "
                a href=(links.file(path)) { "The latest is version " (latest) }
                "."
            }
        }
        div.columns {
            div {
                @if version.content.is_some() {
                    div.tools {
                        @if let Some(bytes) = bytes {
                            a #download.button.primary href=(links.content(path, version.number)) {
                                (icon(Icon::Download))
                                "Download "
                                (size(bytes))
                            }
                        }
                        @if right == Some(Right::Own) && version.number == latest { (share_button(&target)) }
                        @if may_write && version.number == latest {
                            a.button href=(links.rename(path, Some(&keel::Shown::of_file(&version)))) { (icon(Icon::Move)) "Rename or move" }
                            form
                                method="post"
                                action=(links.delete(path, latest))
                                data-confirm={ "Delete this file? " (retention.in_words()) }
                            {
                                button #delete { (icon(Icon::Bin)) "Delete" }
                            }
                        } @else if may_write {
                            form method="post" action=(links.restore(path, version.number, latest)) {
                                button { (icon(Icon::Restore)) "Restore this version" }
                            }
                        }
                    }
                }
                section.card.preview aria-label="Preview" { (preview) }
            }
            div {
                (signatures(&target, &version, &evidence))
                section.card {
                    h2 { "History" }
                    (history)
                    p.faint { (retention.in_words()) }
                }
            }
        }
    };
    Ok(project_page(&target, Tab::Files, main))
}

/// The list of versions. `latest` is the version that a restore would replace, or `None` if the user may not
/// write.
fn history_list(
    target: &Target,
    history: &[Version],
    shown: VersionNumber,
    before: Option<u64>,
    people: &People,
    latest: Option<VersionNumber>,
) -> Markup {
    let (links, path) = (target.links(), target.path());
    let can_restore = |old: &Version, latest| old.number != latest && old.content.is_some();
    let is_full = history.len() == PAGE_VERSIONS as usize;
    let continues_below = history.last().filter(|oldest| is_full && oldest.number.count() > 1);
    let on_this_page =
        |address: String| before.map_or(address.clone(), |before| with(&address, "before", before));
    html! {
        @if before.is_some() {
            a href=(links.version(path, shown)) { "Newest versions" }
        }
        ol.history {
            @for old in history {
                li.current[old.number == shown] {
                    div {
                        a href=(on_this_page(links.version(path, old.number))) { "Version " (old.number) }
                        " "
                        span.faint {
                            @if old.content.is_some() { (size(old.size())) } @else { "deleted" }
                        }
                        div.faint { (time(old.time)) " by " (people.show(&old.author)) }
                    }
                    @if let Some(latest) = latest.filter(|latest| can_restore(old, *latest)) {
                        form method="post" action=(links.restore(path, old.number, latest)) {
                            button aria-label={ "Restore version " (old.number) } {
                                (icon(Icon::Restore))
                                "Restore"
                            }
                        }
                    }
                }
            }
        }
        @if let Some(oldest) = continues_below {
            a href=(with(&links.version(path, shown), "before", oldest.number)) { "Older versions" }
        }
    }
}

/// The preview, and the size of a download if there can be one. A link shows where it leads.
async fn preview_and_size(target: &Target, version: &Version) -> (Markup, Option<u64>) {
    if Attributes::of_version(target.path(), version).kind != Kind::Link {
        return (preview(target, version).await, Some(version.size()));
    }
    match target.project.open_followed(target.path(), version.clone()).await {
        Ok(file) => {
            let path = &file.entry().path;
            let way = html! { a href=(target.links().file(path)) { (printable(path)) } };
            (html! { p.empty { "This is a link to " (way) } }, Some(file.entry().size))
        }
        Err(error) => {
            (html! { p.empty.warn { "This cannot be read: " (printable(&error.to_string())) } }, None)
        }
    }
}

/// A preview of the version. An error is shown in its place, since the rest of the page is still useful.
async fn preview(target: &Target, version: &Version) -> Markup {
    let Some(content) = version.content else {
        return html! {
            p.empty { "This file was deleted. If its history has a version, you can restore that." }
        };
    };
    if image_type(target.path()).is_some() && content.size <= IMAGE_PREVIEW_BYTES {
        return html! {
            img src=(target.links().content(target.path(), version.number))
                alt=(printable(name_of(target.path())));
            p.empty.warn data-if-broken hidden {
                "Your browser cannot show this image. It may be damaged, or of another kind than its name says."
            }
        };
    }
    let is_prose = [".md", ".tex", ".txt"].iter().any(|ending| target.path().ends_with(ending));
    match text_at_start(target, version).await {
        Ok(Some(text)) if text.is_empty() => html! {
            p.empty { "This file is empty." }
        },
        Ok(Some(text)) => html! {
            // HTML drops a newline that follows <pre>, so the file's own first newline needs one before it.
            pre.prose[is_prose] tabindex="0" { "\n" (text) }
            @if content.size > TEXT_PREVIEW_BYTES {
                p.faint { "These are the first " (size(TEXT_PREVIEW_BYTES)) "." }
            }
        },
        Ok(None) => html! {
            p.empty { "There is no preview for this kind of file." }
        },
        Err(error) => {
            html! {
                p.empty.warn { "The preview could not be read: " (printable(&error.to_string())) }
            }
        }
    }
}

/// The start of the file as text. `None` if that is not text in UTF-8 or Latin-1.
async fn text_at_start(target: &Target, version: &Version) -> keel::Result<Option<String>> {
    let file = target.project.open_found(target.path(), version.clone())?;
    let bytes = file.read_at(0, TEXT_PREVIEW_BYTES as usize).await?;
    let text = match str::from_utf8(&bytes) {
        // The preview may end in the middle of a character.
        Err(flaw) if flaw.error_len().is_none() && version.size() > TEXT_PREVIEW_BYTES => {
            str::from_utf8(&bytes[..flaw.valid_up_to()])
        }
        text => text,
    };
    Ok(text.map(str::to_owned).ok().or_else(|| as_latin_1(&bytes)).filter(|text| !text.contains('\0')))
}

/// Any bytes are Latin-1, so this takes only those that have no control character, and are mostly ASCII.
fn as_latin_1(bytes: &[u8]) -> Option<String> {
    let text = String::from_iter(bytes.iter().copied().map(char::from));
    let is_text = text.chars().all(|letter| !letter.is_control() || letter.is_ascii_whitespace());
    let beyond_ascii = bytes.iter().filter(|byte| !byte.is_ascii()).count();
    if is_text && 3 * beyond_ascii <= bytes.len() { Some(text) } else { None }
}

fn signatures(target: &Target, version: &Version, evidence: &Certified<Option<Version>>) -> Markup {
    let certificate = &evidence.certificate;
    let directory = target.keel().directory();
    let committee = target.keel().committee_of(evidence);
    let signers = signers(target.keel(), certificate);
    html! {
        section.card.proof {
            h2 { (icon(Icon::Shield)) "Signed by " (signers.len()) " of " (committee.members.len()) " sites" }
            ul.chips {
                @for site in &signers {
                    li.good { (icon(Icon::Check)) (site) }
                }
            }
            p.faint {
                "On "
                (time(certificate.header.time))
                " they signed a state of the project that holds version "
                (version.number)
                @if version.content.is_none() { ", which is the file's deletion" }
                ". Keel checked their signatures here. Any "
                (committee.quorum())
                " are enough, so it does not wait for more. The certificate is of the state when you download it, so "
                "it may name other sites."
            }
            a #certificate.button href=(target.links().certificate(target.path(), version.number)) {
                (icon(Icon::Download))
                "Certificate"
            }
            details {
                summary { "How anyone can check it" }
                p.faint { "With the certificate, and no network:" }
                pre { "keel certificate check FILE.cert --cluster " (directory.cluster) }
            }
        }
    }
}

pub fn certificate_name(path: &str, number: VersionNumber) -> String {
    format!("{}.v{number}.cert", name_of(path))
}
