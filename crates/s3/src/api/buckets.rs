//! Operations on whole buckets.

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Error, Pick, Readable, Recency};
use keel_proof::catalog::{self, Project};
use keel_proof::removal::History;
use keel_proof::{Invalid, Key, Right, Setting, Versioning};
use s3s::dto::*;
use s3s::{S3ErrorCode, S3Request, S3Response};

use super::render;
use super::render::Reply;
use crate::bucket::{Account, Attempt};
use crate::failure::{Failure, Result, fail};

const LOOKUPS_AT_ONCE: usize = 256;

const RESERVED_STARTS: [&str; 3] = ["xn--", "sthree-", "amzn-s3-demo-"];
const RESERVED_ENDS: [&str; 5] = ["-s3alias", "--ol-s3", ".mrap", "--x-s3", "--table-s3"];

/// Lists the projects that this user may read.
pub async fn list_buckets(
    account: &Account,
    request: S3Request<ListBucketsInput>,
) -> Reply<ListBucketsOutput> {
    let ListBucketsInput { prefix, continuation_token, max_buckets, bucket_region } = request.input;
    let Readable { mut projects, unknown, .. } = Box::pin(account.user.readable(account.recency)).await?;
    let is_asked_for = |project: &Project| {
        project.name.starts_with(prefix.as_deref().unwrap_or_default())
            && continuation_token.as_ref().is_none_or(|after| project.name > *after)
            && (bucket_region.is_none() || bucket_region == home_of(account, project))
    };
    if let Some((_, error)) = unknown.into_iter().find(|(project, _)| is_asked_for(project)) {
        return Err(error.into());
    }
    projects.retain(is_asked_for);
    let most = max_buckets.map_or(usize::MAX, |most| most.max(1) as usize);
    let continuation_token = projects.get(most).map(|_| projects[most - 1].name.clone());
    projects.truncate(most);

    let described = stream::iter(projects).map(|project| describe(account, project));
    let buckets = described.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    let owner = render::owner(account.user.key());
    Ok(S3Response::new(ListBucketsOutput { buckets: Some(buckets), continuation_token, owner, prefix }))
}

async fn describe(account: &Account, project: Project) -> Result<Bucket> {
    let key = catalog::project_key(&project.name);
    let record = account.user.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?;
    let creation_date = record.as_ref().and_then(|record| render::time(record.time));
    Ok(Bucket { bucket_region: home_of(account, &project), name: Some(project.name), creation_date })
}

/// A bucket's location is the name of its project's home site.
fn home_of(account: &Account, project: &Project) -> Option<String> {
    account.user.client().directory().sites.get(&project.home).map(|site| region_of(&site.name))
}

/// The region name for a site. Tools sign for the region that they are told, and a region may have only small
/// letters, digits and dashes.
fn region_of(site: &str) -> String {
    site.to_ascii_lowercase().replace(|letter: char| !letter.is_ascii_alphanumeric(), "-")
}

/// Applies S3's rules for names, which are stricter than Keel's, so that a new bucket can be copied to S3 and
/// back.
fn check_new_name(name: &str) -> Result<()> {
    if !s3s::path::check_bucket_name(name) {
        fail!(
            InvalidBucketName,
            "a bucket's name has 3 to 63 of a-z, 0-9, '.' and '-', starts and ends with a letter or digit, has no \
             two dots in a row, and is no IP address"
        );
    }
    let starts = RESERVED_STARTS.iter().filter(|start| name.starts_with(*start));
    match starts.chain(RESERVED_ENDS.iter().filter(|end| name.ends_with(*end))).next() {
        Some(reserved) => fail!(InvalidBucketName, "S3 reserves the names that have {reserved} there"),
        None => Ok(()),
    }
}

/// The bucket's region. It fails unless the user has a right in the project.
async fn location(account: &Account, bucket: &str) -> Result<Option<String>> {
    let (_, project) = account.reader.open_project(&account.in_keel(bucket), account.recency).await?;
    account.reader.right(project.id, account.recency).await?.ok_or(Error::Denied)?;
    Ok(home_of(account, &project))
}

/// Creates a project. Its home is the gateway's site, unless the request's location names another site. It is private
/// if the cluster's new projects are.
pub async fn create_bucket(
    account: &Account,
    request: S3Request<CreateBucketInput>,
) -> Reply<CreateBucketOutput> {
    let (name, what) = (request.input.bucket.clone(), "create bucket");
    let attempt = account.attempt_on_bucket(&name, &request.headers, what).await?;
    let is_bad_name = check_new_name(&name).is_err();
    let created = try_to_create(account, request.input, &attempt).await.map_err(|failure| {
        // With these, the call has been cancelled, or no attempt can succeed. After any other, a late one still may.
        let is_settled = is_bad_name || *failure.0.code() == S3ErrorCode::BucketAlreadyOwnedByYou;
        if failure.is_final() && attempt.is_retry && !is_settled { failure.of_one_attempt() } else { failure }
    })?;
    attempt.accept_earlier(exists(account, &name)).await?;
    account.note_creation(&name, &request.headers, what).await?;
    Ok(created)
}

async fn exists(account: &Account, name: &str) -> Result<bool> {
    Ok(account.user.client().look_up_project(name, Recency::Fresh).await?.is_some())
}

async fn try_to_create(
    account: &Account,
    input: CreateBucketInput,
    attempt: &Attempt,
) -> Reply<CreateBucketOutput> {
    let CreateBucketInput { bucket: name, create_bucket_configuration: configuration, .. } = input;
    let (user, client) = (&account.user, account.user.client());
    let claimed = client.look_up_project(&name, Recency::Fresh).await?;
    // This attempt may be held up after it has looked for its token, while others end the call.
    let condition = client.while_still_free(&name);
    let created = || S3Response::new(CreateBucketOutput { location: Some(format!("/{name}")) });
    // No other attempt may make the bucket again once it is deleted. A claim has the token of the call that made it.
    // The project's ring remembers the calls that found the name claimed.
    if let Some(token) = attempt.token
        && user.effect_in_removed(&name, "", token).await?.is_some()
    {
        if !user.has_claimed(&name, token).await? {
            fail!(OperationAborted, "another attempt of this call was told that the bucket existed");
        }
        return Ok(created());
    }
    // Of all the calls that find the project, only the one that claimed its name succeeds.
    let found = async |project: &Project| -> Reply<CreateBucketOutput> {
        if let Some(token) = attempt.token {
            if user.has_claimed(&name, token).await? {
                return Ok(created());
            }
            if attempt.is_retry {
                user.use_up(Key::new(project.id, ""), token).await?;
                // If the project went before that, another attempt may have missed the cancellation.
                if client.look_up_project(&name, Recency::Fresh).await?.is_none_or(|now| now.id != project.id)
                {
                    fail!(OperationAborted, "the bucket was deleted meanwhile; try again");
                }
            }
        }
        // Tools create the bucket before they write to it, and treat any error but this one as fatal.
        fail!(BucketAlreadyOwnedByYou, "the project exists, and you are a member")
    };
    let is_private = claimed.as_ref().is_some_and(|project| project.id.is_private());
    if let Some(project) = &claimed {
        match user.right(project.id, Recency::Fresh).await? {
            // A private project's creation was cut short before it had a key.
            Some(Right::Own)
                if is_private
                    && project.owner == user.key_in(project.id)
                    && user.key_holders(project.id).await?.holders.is_empty() => {}
            Some(_) => return found(project).await,
            None if project.owner != user.key_in(project.id) => {
                fail!(BucketAlreadyExists, "the name is taken")
            }
            // The user owns the name and has no right yet, so an earlier creation was cut short. It is resumed
            // below.
            None => {}
        }
    } else {
        check_new_name(&name)?;
        if let Some(advice) = account.why_only_the_command_creates(&name).await? {
            fail!(AccessDenied, "{advice}");
        }
        super::mistyped::check(account, &name).await?;
    }
    // Neither a project's home nor its number of faults can be changed.
    let directory = user.fresh_directory().await?;
    let location = configuration.and_then(|configuration| configuration.location_constraint);
    let region = location.map(|location| region_of(location.as_str()));
    let site = directory.sites.values().find(|site| Some(region_of(&site.name)) == region);
    let home = site.map_or(client.site(), |site| site.id);
    // A creation that was cut short keeps its home, which another gateway may have chosen.
    let (home, faults) =
        claimed.map_or((home, directory.usual_faults(home)), |project| (project.home, project.faults));
    let token = attempt.token_of_claim();
    let project = match user
        .create_project_once(&name, home, faults, is_private, Some(token), condition)
        .await
    {
        Err(Error::NameTaken(_))
            if client.known_project(&name).is_none_or(|project| project.owner == user.key_in(project.id)) =>
        {
            fail!(OperationAborted, "another of your requests is creating or deleting the bucket; try again")
        }
        Err(Error::Invalid(Invalid::Malformed(flaw))) => fail!(InvalidBucketName, "{flaw}"),
        project => project?,
    };
    if attempt.token.is_some() { found(&project).await } else { Ok(created()) }
}

/// Removes the project, if S3 created it. Tools send this unasked, and see none of the old versions of a bucket that was never
/// versioned. So those stay until they expire, and `keel project restore` brings the project back.
pub async fn delete_bucket(
    account: &Account,
    request: S3Request<DeleteBucketInput>,
) -> Reply<DeleteBucketOutput> {
    let may_go = async {
        // The bucket is looked up here, because only now has the removal refreshed which project the name stands
        // for.
        let bucket = account.fresh_bucket(&request.input.bucket).await?;
        if account.user.versioning_at(&bucket.key(""), Recency::Fresh).await? != Versioning::Never
            && bucket.shows_versions("").await?
        {
            fail!(BucketNotEmpty, "delete every version and delete marker first");
        }
        let project = account.user.client().project(bucket.name).await?;
        if !account.user.was_created_by_a_call(&project).await? {
            fail!(
                BucketNotEmpty,
                "S3 deletes only buckets that S3 created; run `keel project rm {}`",
                bucket.name
            );
        }
        Result::<()>::Ok(())
    };
    let name = &request.input.bucket;
    let attempt = account.attempt_on_bucket(name, &request.headers, "delete bucket").await?;
    let removed = account.user.remove_project_once(name, History::Keep, attempt.token, may_go);
    if let Err(failure) = removed.await {
        // The SDK will report a final failure, so any attempt that is still in transit must be cancelled.
        match attempt.token.filter(|_| attempt.is_retry && failure.is_final()) {
            Some(token) if account.user.give_up_removal(name, token).await? => {}
            _ => return Err(failure),
        }
    }
    attempt.accept_earlier(async { Ok(!exists(account, name).await?) }).await?;
    Ok(S3Response::new(Default::default()))
}

pub async fn head_bucket(account: &Account, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
    let bucket_region = location(account, &request.input.bucket).await.map_err(Failure::of_a_bucket)?;
    Ok(S3Response::new(HeadBucketOutput { bucket_region, ..Default::default() }))
}

pub async fn get_bucket_location(
    account: &Account,
    request: S3Request<GetBucketLocationInput>,
) -> Reply<GetBucketLocationOutput> {
    let location_constraint = location(account, &request.input.bucket).await?.map(Into::into);
    Ok(S3Response::new(GetBucketLocationOutput { location_constraint }))
}

pub async fn get_bucket_versioning(
    account: &Account,
    request: S3Request<GetBucketVersioningInput>,
) -> Reply<GetBucketVersioningOutput> {
    let bucket = account.bucket(&request.input.bucket).await?;
    let status = match bucket.user.versioning(bucket.project, bucket.recency).await? {
        Versioning::Never => None,
        Versioning::Enabled => Some(BucketVersioningStatus::ENABLED),
        Versioning::Suspended => Some(BucketVersioningStatus::SUSPENDED),
    };
    let status = status.map(BucketVersioningStatus::from_static);
    Ok(S3Response::new(GetBucketVersioningOutput { status, mfa_delete: None }))
}

pub async fn put_bucket_versioning(
    account: &Account,
    request: S3Request<PutBucketVersioningInput>,
) -> Reply<PutBucketVersioningOutput> {
    let VersioningConfiguration { status, mfa_delete } = request.input.versioning_configuration;
    if mfa_delete.is_some_and(|asked| asked.as_str() != MFADelete::DISABLED) {
        fail!(NotImplemented, "MFA delete is not supported");
    }
    let state = match status.as_ref().map(BucketVersioningStatus::as_str) {
        Some(BucketVersioningStatus::ENABLED) => Versioning::Enabled,
        Some(BucketVersioningStatus::SUSPENDED) => Versioning::Suspended,
        _ => fail!(MalformedXML, "versioning is either Enabled or Suspended"),
    };
    let bucket = account.fresh_bucket(&request.input.bucket).await?;
    let attempt = account.attempt_on_bucket(bucket.name, &request.headers, &format!("{state:?}")).await?;
    if bucket.applied_in_removed(&bucket.key(""), attempt).await?.is_none() {
        // An earlier attempt may have passed this check, and be on its way.
        let hides_nothing = bucket.require_no_history_to_hide().await;
        hides_nothing.map_err(|failure| if attempt.is_retry { failure.of_one_attempt() } else { failure })?;
        bucket.user.configure_once(bucket.project, Setting::Versioning(state), attempt.token).await?;
    }
    let stands = async { Ok(bucket.user.versioning_at(&bucket.key(""), Recency::Fresh).await? == state) };
    attempt.accept_earlier(stands).await?;
    Ok(S3Response::new(Default::default()))
}
