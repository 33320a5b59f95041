//! The HTML document around every page, and the error page, which needs nothing else.

use keel::printable;
use maud::{DOCTYPE, Markup, html};

pub const STYLE: &str = include_str!("../assets/keel.css");

pub fn document(title: &str, navigation: Markup, main: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (printable(title)) " · Keel" }
                link rel="icon" href="/keel.svg";
                link rel="stylesheet" href="/keel.css";
                // The page stays hidden until the script has run, since files that are picked or dropped earlier would be ignored.
                script type="module" src="/keel.js" blocking="render" {}
            }
            body {
                a.skip href="#main" { "Skip to the content" }
                header.top {
                    div {
                        span.brand {
                            img src="/keel.svg" alt="" width="26" height="26";
                            span { "Keel" }
                        }
                        (navigation)
                    }
                }
                main #main tabindex="-1" { (main) }
            }
        }
    }
}

/// An error page. If the script made the request, it shows only the text of `#failure`.
pub fn failure(heading: &str, detail: &str, offer: Markup) -> Markup {
    let main = html! {
        div.card.alone {
            h1 { (heading) }
            p #failure { (printable(detail)) }
            (offer)
            button data-back { "Go back" }
        }
    };
    document(heading, html! {}, main)
}
