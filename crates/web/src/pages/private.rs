//! The steps that only a private project has.

use keel::{Grant, printable};
use keel_proof::PublicKey;
use maud::{Markup, html};

use super::frame::{Section, Tab, page, project_page};
use super::parts::People;
use super::people::form_word;
use crate::account::{Account, Target};

/// A new member changes nothing until she has checked that this is the project that its owner meant.
pub fn accept_form(account: &Account, project: &str) -> Markup {
    html! {
        form.card.share method="post" action=(account.links().project(project).accept()) {
            div {
                label for="fingerprint" { "To change this private project, paste the line that its owner sent you" }
                input #fingerprint name="fingerprint" required autocomplete="off" placeholder="keel project accept …";
            }
            button.primary { "Accept" }
        }
    }
}

/// The project does not open until she gets it right, so this page needs none.
pub fn accept_again(account: &Account, project: &str, why: &str) -> Markup {
    let main = html! {
        p #failure.notice.bad role="alert" { "That was not accepted: " (printable(why)) "." }
        (accept_form(account, project))
    };
    page(account, Section::Projects, project, main)
}

/// The question about the keys that a member had brought in.
pub async fn added_keys(target: &Target, grant: &Grant, keys: &[PublicKey]) -> Markup {
    let people = People::of(target.keel(), keys.iter().copied().chain([grant.key]).collect()).await;
    let main = html! {
        form.card method="post" action=(target.links().share()) {
            h2 { "Also remove those whom " (people.show(&grant.key)) " let in?" }
            ul.chips { @for key in keys { li { (people.show(key)) } } }
            p { "Any of these keys may be that member's own. Keep them only if you know whose each is." }
            input type="hidden" name="who" value=(grant.key);
            input type="hidden" name="right" value="none";
            input type="hidden" name="had" value=(form_word(grant.had()));
            div.tools {
                button.primary name="added" value="remove" { "Remove them too" }
                button name="added" value="keep" { "Keep them" }
            }
        }
    };
    project_page(target, Tab::People, main)
}
