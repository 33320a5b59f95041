//! The last part of `keel admin recover`, after a recovery that may have lost saves.

use anyhow::Result;
use keel_admin::{Authority, Error, Operator, Outstanding, Restored};
use keel_proof::catalog::reconciled_key;
use keel_proof::{Command, LayoutProof, Order, RingId, Server};

use super::admin_ctx::AdminCtx;
use super::words;
use crate::commands::user::exit::{note, unavailable};

/// The command's keys, which sign what rests on the rings' word only once the operator has seen it.
struct Shown<'a>(&'a AdminCtx);

impl Authority for Shown<'_> {
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, Error> {
        self.sign_on(orders, Vec::new())
    }

    fn sign_on(&self, orders: Vec<Order>, layouts: Vec<LayoutProof>) -> Result<Vec<Order>, Error> {
        let mut repairs = Vec::new();
        for order in &orders {
            if let Command::Reconcile(reconciliation) = &order.command {
                repairs.extend(
                    reconciliation.repairs.iter().filter(|it| it.path != reconciled_key().path).cloned(),
                );
            }
        }
        if !repairs.is_empty() {
            if layouts.is_empty() {
                say!("The rings have what the catalog has lost. On their word, it is to:");
            } else {
                say!("The catalog has lost orders that it had carried out. Once more, it is to:");
            }
            words::repairs(self.0.directory(), &repairs).for_each(|repair| say!("  {repair}"));
            let declined = "the catalog was left as it is; run this command again, and answer y or add --yes";
            self.0.confirm("Go ahead?").map_err(|_| Error::Signing(declined.into()))?;
        }
        self.0.keyring.sign_on(orders, layouts)
    }
}

/// Rule W21: gives the catalog back the layout that it has lost. Returns whether it had lost any.
pub async fn restore_layout(admin_ctx: &mut AdminCtx, unlisted: &[Server]) -> Result<bool> {
    let Restored { has_changed, still_needed } =
        admin_ctx.operator.restore_layout(&Shown(admin_ctx), unlisted).await?;
    if has_changed {
        admin_ctx.refresh().await?;
    }
    if !still_needed.is_empty() {
        note!(
            "keel: the catalog has lost the removal of {}. They stay, since the rings need their seats or their copies. Run \
             `keel admin drain` and `keel admin remove` for them again",
            admin_ctx.directory().server_names(still_needed)
        );
    }
    Ok(has_changed)
}

/// Fails if a ring that the command `covers` does not serve its users afterwards.
pub async fn run(admin_ctx: &AdminCtx, pass_over: &[RingId], covers: impl Fn(RingId) -> bool) -> Result<()> {
    let (directory, user) = (admin_ctx.directory(), &admin_ctx.user_ctx.user);
    // The catalog may have been down when the command began. It lists the rings that have been passed over.
    _ = user.client().refresh_layout().await;
    super::lost_orders::repeat_before_reopening(admin_ctx).await?;
    let Outstanding { unread, provisional, unsigned } =
        Operator::remote(user.clone()).reconcile(&Shown(admin_ctx), pass_over).await?;
    for key in unsigned {
        note!(
            "keel: a ring has revoked {key}, but nobody has kept a signed order for that, so other rings may serve that key. \
             If it was revoked, run `keel admin revoke {key}`"
        );
    }
    let numbers = Vec::from_iter(unread.iter().map(RingId::to_string)).join(",");
    let advice = if unread.is_empty() {
        "Bring the catalog back if it is down, and run this command again".to_owned()
    } else {
        format!(
            "These rings could not be read: {numbers}. Bring them back or recover them, and run this command again. If \
             they cannot come back now, add `--pass-over {numbers}`"
        )
    };
    // With `--ring 0`, the catalog is only asked to save again.
    let is_asked_for =
        |ring: &RingId| covers(*ring) && (*ring != RingId::CATALOG || unread.iter().all(|it| covers(*it)));
    let waiting = Vec::from_iter(provisional.iter().map(|ring| words::ring(directory, *ring))).join(", ");
    let text = format!(
        "the recovery is not finished in {waiting}. Until it is, such a ring serves nobody, and the catalog gives out no \
         names. {advice}"
    );
    if provisional.iter().any(is_asked_for) {
        return unavailable(text);
    } else if !provisional.is_empty() {
        note!("keel: {text}");
    } else if !unread.is_empty() {
        note!(
            "keel: these rings were passed over: {numbers}. Run this command again as soon as they are back"
        );
    }
    Ok(())
}
