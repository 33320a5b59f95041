//! Small pieces that several pages show: names, people, times and icons.

use std::collections::BTreeMap;

use keel::{Certificate, Identity, IdentityKind, Keel, Version, printable};
use keel_admin::words;
use keel_proof::{PublicKey, Right, Time};
use maud::{Markup, html};

#[derive(Clone, Copy)]
pub enum Icon {
    Bin,
    Check,
    Clock,
    Cross,
    Download,
    File,
    Folder,
    Image,
    Link,
    Move,
    People,
    Plus,
    Restore,
    Shield,
    Upload,
    Warning,
}

/// The people behind some keys, as the catalog names them.
pub struct People {
    me: PublicKey,
    identities: BTreeMap<PublicKey, Identity>,
}

impl People {
    pub async fn of(keel: &Keel, keys: Vec<PublicKey>) -> Self {
        Self { me: keel.person(), identities: keel.identities(keys).await }
    }

    pub fn show(&self, key: &PublicKey) -> Markup {
        self.identities.get(key).map_or_else(
            || {
                html! {
                    code { (format!("{key:.8}")) }
                }
            },
            |who| person(who, self.me),
        )
    }
}

/// Shows a person's name with the start of their key, since two people may have the same name.
pub fn person(who: &Identity, me: PublicKey) -> Markup {
    html! {
        @match &who.kind {
            _ if who.person == me => { "you" }
            IdentityKind::User { name: user, revoked } => {
                (name(user))
                @if *revoked { " (revoked)" }
            }
            IdentityKind::Group { name: group } => { "the group " (name(group)) }
            IdentityKind::NotEnrolled => { "a guest" }
            IdentityKind::Unknown => {}
        }
        " "
        code.key title=(who.key) { (format!("{:.8}", who.key)) }
    }
}

/// Says whose work a version is.
pub async fn saved_by(keel: &Keel, version: &Version) -> Markup {
    let people = People::of(keel, vec![version.author]).await;
    html! { "saved by " (people.show(&version.author)) " on " (time(version.time)) }
}

/// Shows a name that someone else chose. Its invisible characters are spelt out, and it cannot reorder the text
/// around it. Spaces at its ends are marked.
pub fn name(text: &str) -> Markup {
    let shown = printable(text);
    let (start, rest) = shown.split_at(shown.len() - shown.trim_start().len());
    let (middle, end) = rest.split_at(rest.trim_end().len());
    let spaces = |spaces: &str| html! { @if !spaces.is_empty() { span.spaces title="Spaces" { (spaces) } } };
    html! {
        bdi {
            @if text.is_empty() {
                em { "(no name)" }
            } @else { (spaces(start)) (middle) (spaces(end)) }
        }
    }
}

/// The last part of a file's or a folder's path.
pub fn name_of(path: &str) -> &str {
    path.strip_suffix('/').unwrap_or(path).rsplit('/').next().unwrap_or_default()
}

/// The folder that holds a file or a folder.
pub fn folder_of(path: &str) -> &str {
    &path[..path.strip_suffix('/').unwrap_or(path).rfind('/').map_or(0, |slash| slash + 1)]
}

/// Shows a time in UTC, which the script then turns into the reader's local time.
pub fn time(time: Time) -> Markup {
    let text = words::date(time);
    html! {
        time datetime=(text) { (text) }
    }
}

pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub fn right(right: Right) -> &'static str {
    match right {
        Right::Add => "Contributor",
        Right::Guest => "Guest",
        Right::Read => "Reader",
        Right::Write => "Writer",
        Right::Own => "Owner",
        Right::Recover => "Recovery key",
    }
}

/// The sites whose members signed a certificate.
pub fn signers(keel: &Keel, certificate: &Certificate) -> Vec<String> {
    words::signers_of(&keel.directory(), certificate).iter().map(|site| printable(site)).collect()
}

/// A line that says which sites signed what the page shows.
pub fn verified(keel: &Keel, what: &str, certificate: &Certificate) -> Markup {
    html! {
        p.verified {
            (icon(Icon::Shield))
            span { (what) " was verified here. Signed by " (signers(keel, certificate).join(", ")) "." }
        }
    }
}

pub fn icon(icon: Icon) -> Markup {
    let outline = match icon {
        Icon::Bin => "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13M10 11v5M14 11v5",
        Icon::Check => "M5 13l4.5 4.5L19 7",
        Icon::Clock => "M12 3.5a8.5 8.5 0 1 0 .01 0M12 7v5l3.5 2",
        Icon::Link => "M10 14l4-4M9 9l-4 4a4.2 4.2 0 0 0 6 6l2-2M15 15l4-4a4.2 4.2 0 0 0-6-6l-2 2",
        Icon::Move => "M4 20l1-4L16 5l3 3L8 19zM14 7l3 3",
        Icon::Cross => "M6 6l12 12M18 6L6 18",
        Icon::Download => "M12 4v11M7 10l5 5 5-5M5 20h14",
        Icon::File => "M6 3h8l5 5v13H6zM14 3v5h5",
        Icon::Folder => "M3 5h6l2 3h10v11H3z",
        Icon::Image => "M4 4h16v16H4zM4 17l5-6 4 5 2-2 5 5M15.5 8.5h.01",
        Icon::People => {
            "M9 4a3.5 3.5 0 1 0 .01 0M3 20c0-7 12-7 12 0M16 4.5a3.3 3.3 0 0 1 0 6.5M18 15c2 .8 3 2.5 3 5"
        }
        Icon::Plus => "M12 5v14M5 12h14",
        Icon::Restore => "M4 5v5h5M4.5 10a8 8 0 1 1 .5 5.5",
        Icon::Shield => "M12 3l8 3v6c0 4.5-3.5 7.5-8 9-4.5-1.5-8-4.5-8-9V6zM8.5 12l2.5 2.5 4.5-5",
        Icon::Upload => "M12 16V5M7 10l5-5 5 5M5 20h14",
        Icon::Warning => "M12 3.5L22 20H2zM12 10v4.5M12 17.2v.01",
    };
    html! {
        svg.icon viewBox="0 0 24 24" aria-hidden="true" {
            path d=(outline) {}
        }
    }
}

/// The media type of an image that browsers can show, by the file's extension. A type in the file's metadata is
/// never used, since any writer can set it.
pub fn image_type(path: &str) -> Option<&'static str> {
    Some(match path.rsplit_once('.')?.1.to_ascii_lowercase().as_str() {
        "png" => "image/png",
        "jpg" | "jpeg" => "image/jpeg",
        "gif" => "image/gif",
        "webp" => "image/webp",
        "avif" => "image/avif",
        "svg" => "image/svg+xml",
        _ => return None,
    })
}
