//! The question that comes before a folder is deleted.

use keel_admin::words::size;
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::{Icon, count, icon, name, name_of};
use crate::account::Target;
use crate::failure::{Failure, Result};
use crate::folders::Contents;
use crate::links::with;
use crate::retention::Retention;

pub async fn delete_folder(target: Target) -> Result<Markup> {
    let target = target.into_folder();
    let (contents, retention) = tokio::try_join!(Contents::of(&target), async {
        Retention::of(&target).await.map_err(Failure::from)
    })?;
    let files = contents.entries.iter().filter(|(path, _)| !path.ends_with('/')).count();
    let (links, path) = (target.links(), target.path());
    let main = html! {
        form.card method="post" action=(with(&links.delete_folder(path), "contents", contents.digest())) {
            h2 { "Delete " (name(name_of(path))) ", with " (count(files as u64, "file")) " of " (size(contents.bytes)) "?" }
            p.notice.bad[retention.keeps_nothing()] { (retention.in_words()) }
            div.tools {
                button.primary { (icon(Icon::Bin)) "Delete the folder" }
                a.button href=(links.folder(path)) { "Keep it" }
            }
        }
    };
    Ok(project_page(&target, Tab::Files, main))
}
