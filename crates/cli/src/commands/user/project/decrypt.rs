//! `keel project decrypt`

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use keel_proof::{SealedKeys, SealedVersion};

use crate::commands::files;
use crate::commands::user::show::printable;
use crate::commands::user::user_ctx::UserCtx;

pub async fn run(user_ctx: &UserCtx, file: &Path) -> Result<()> {
    let read = |hash| {
        let chunk = file.with_file_name(format!("{hash}.chunk"));
        fs::read(&chunk)
            .with_context(|| format!("cannot read {}; another server may have it", chunk.display()))
    };
    let mut out = io::stdout();
    let sealed: SealedVersion = files::read(file)?;
    let keys = file.with_file_name(SealedKeys::file_name(sealed.key.project));
    let keys = keys.try_exists()?.then(|| files::read(&keys)).transpose()?;
    let apart = keys.and_then(|keys| user_ctx.user.with_keys_set_aside(&sealed, &keys));
    let user = apart.as_ref().unwrap_or(&user_ctx.user);
    let version = user.decrypt_set_aside(sealed, read, |bytes| Ok(out.write_all(bytes)?)).await?;
    for (name, value) in &version.metadata {
        eprintln!("{}={}", printable(name), value.escape_ascii());
    }
    Ok(out.flush()?)
}
