//! `keel project decrypt`

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};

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
    let version =
        user_ctx.user.decrypt_set_aside(files::read(file)?, read, |bytes| Ok(out.write_all(bytes)?)).await?;
    for (name, value) in &version.metadata {
        eprintln!("{}={}", printable(name), value.escape_ascii());
    }
    Ok(out.flush()?)
}
