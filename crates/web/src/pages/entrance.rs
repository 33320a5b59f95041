//! The pages of a lab's site for someone who has no session, or no key yet.

use keel::printable;
use maud::{Markup, html};

use crate::document::document;
use crate::links::escape_name;

/// `wanted` is the page that she asked for, unless that is this one.
pub fn entrance(group: &str, wanted: Option<&str>) -> Markup {
    let main = html! {
        div.card.alone {
            h1 { "Files of " (group) }
            @if wanted.is_some() {
                p #failure.notice { "You are not signed in." }
            }
            p { "Use the account that you have at your institution." }
            a.button.primary href={ "/sign-in?next=" (escape_name(wanted.unwrap_or_default())) } { "Sign in" }
        }
    };
    document("Sign in", html! {}, main)
}

/// For a sign-out that has not done all that she may expect.
pub fn signed_out_in_part(flaw: &str) -> Markup {
    let main = html! {
        div.card.alone {
            h1 { "Signed out" }
            p #failure.notice.warn role="alert" { (printable(flaw)) }
            a.button.primary href="/sign-in?next=/devices" { "Sign in" }
        }
    };
    document("Signed out", html! {}, main)
}

pub fn join_address(next: &str) -> String {
    format!("/join?next={}", escape_name(next))
}

pub fn join(group: &str, name: &str, next: &str) -> Markup {
    let main = html! {
        div.card.alone {
            h1 { "Welcome" }
            p { "Others will know you as " strong { (name) } ", and you join the group @" (group) "." }
            p.faint {
                "This site keeps a key for you, so it can do all that you can. The group's managers can end your "
                "account, and with it all your rights."
            }
            form method="post" action=(join_address(next)) {
                button.primary { "Create my account" }
            }
            details {
                summary { "I already use Keel" }
                (invitation_form(next))
            }
        }
    };
    document("Welcome", html! {}, main)
}

/// For someone whose account belongs to a person that the site cannot act for by itself.
pub fn invite_again(name: &str, next: &str) -> Markup {
    let main = html! {
        div.card.alone {
            h1 { "Welcome back" }
            p {
                "Your account belongs to " strong { (printable(name)) } ", who has keys of her own. This site has none of "
                "them now, so invite it again. If you have no other device left, ask the administrators."
            }
            (invitation_form(next))
        }
    };
    document("Welcome back", html! {}, main)
}

fn invitation_form(next: &str) -> Markup {
    html! {
        form method="post" action=(join_address(next)) {
            p.faint {
                "Run " code { "keel device invite" } " on your own machine, and choose the file that it writes. "
                "This site then acts as you. Never use a file that someone sent you."
            }
            label for="invitation-file" { "Your invitation" }
            input #invitation-file type="file" data-fills="invitation" required;
            input #invitation type="hidden" name="invitation";
            button { "Use this account" }
        }
    }
}
