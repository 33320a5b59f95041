//! `keel admin confirm`

use anyhow::Result;
use keel_admin::confirm_members::next_step;

use super::admin_ctx::AdminCtx;
use super::users;

pub async fn run(admin_ctx: &AdminCtx) -> Result<()> {
    let (operator, survey) = (&admin_ctx.operator, admin_ctx.operator.survey().await);
    if operator.unconfirmed_projects(&survey).await?.iter().any(|project| !project.id.is_private()) {
        users::list(admin_ctx).await?;
        say!(
            "The recovery may have lost a revocation. Repeat `keel admin revoke` for anyone above who should be revoked.\n\
             It may have lost an `unshare`, a `group remove` or a snapshot too. Only owners know of those, so whoever was removed \
             has her right back until her remover runs `keel accept-loss`."
        );
        admin_ctx.confirm("Are these the right users, and may plain projects be opened to their members?")?;
        operator.confirm_plain_projects(&admin_ctx.keyring, &survey).await?;
    }
    if !say_what_waits(admin_ctx).await? {
        say!("No project waits for its members to be confirmed.");
    }
    Ok(())
}

/// Returns whether any project is unconfirmed.
pub async fn say_what_waits(admin_ctx: &AdminCtx) -> Result<bool> {
    let operator = &admin_ctx.operator;
    let unconfirmed = operator.unconfirmed_projects(&operator.survey().await).await?;
    if !unconfirmed.is_empty() {
        say!("Next: {}.", next_step(&unconfirmed));
    }
    Ok(!unconfirmed.is_empty())
}
