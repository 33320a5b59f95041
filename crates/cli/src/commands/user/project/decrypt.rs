//! `keel project decrypt`

use std::io::{self, Write};
use std::path::Path;

use anyhow::Result;
use keel_proof::{SealedKeys, SealedVersion};

use crate::commands::files;
use crate::commands::user::show::printable;
use crate::commands::user::user_ctx::UserCtx;

pub async fn run(user_ctx: &UserCtx, file: &Path) -> Result<()> {
    let mut out = io::stdout();
    let sealed: SealedVersion = files::read(file)?;
    let keys = file.with_file_name(SealedKeys::file_name(sealed.key.project));
    let keys = keys.try_exists()?.then(|| files::read(&keys)).transpose()?;
    let version =
        user_ctx.keel.decrypt_set_aside(sealed, keys.as_ref(), &file.with_file_name(""), &mut out).await?;
    for (name, value) in &version.metadata {
        eprintln!("{}={}", printable(name), value.escape_ascii());
    }
    Ok(out.flush()?)
}
