# Whose a key, a name or an account is

**Decided:** whatever lowers a right resolves its person in one place. The catalog ties an invited account to its person for good. A sign-out is a time, and a site repeats its people's lost removals by itself.
**Status:** holds. **Code:** `client/src/handle/person.rs`, `keel/src/{sites,losses}.rs`, `web/src/lab/`, `execution/src/devices.rs`.

**The problem.** Models found thirteen bugs around rings whose own checks all held. Each command worked out for itself whose a key was, and the site lacked the command's remedies.
Only the chosen designs were built, so the comparisons are arguments.

## Where an account's person is recorded

| option | why not |
|---|---|
| Only in `people/` | It needs no level, and is still the fallback. But the lab's next site has no such folder. |
| A withdrawn invitation, named for the account | It was the first plan, since it needs no level. But the catalog writes nothing for an invitation that has ended, and an open one spends the allowance. |
| A mark in the device's label | Anyone can add a device that names the site, and so claim another's account. |
| Keys derived from the site's own | It finds her after `people/` is lost, but not at the next site. And the site's key alone would open everyone's private projects. |
| A new kind of `Record` | An order can hold any record, and a member of 0.3.0 could not decode that block. |
| **A plain save under `accounts/`, which level 4 allows once** | Chosen. Old clients pass over it. A tie only refuses, so a stolen site gains no right by one. |

**Why she must invite each site.** If a tie let the next site add a key to her, the site that wrote it would decide who acts as her. A thief of the site could tie her to his own account, and outlast the revocation.
Her own device could sign that consent, at the price of a new kind of device that 0.3.0 cannot read. It would also let the lab's key act as people whom the lab never enrolled.

## The guard for administrators' keys

It asks the question backwards: of each administrator's key, whether this would end it. There are few of those, and a person's record does not list her ended keys or those that hang on her site.
It is in the client, so it works at level 3 too.

## Signing out

`prompt=login` is a wish in an address that the next person can edit. Only `auth_time` is the provider's word, and `max_age` makes it obligatory. The site sends a year, since zero would ask for the password at every sign-in.

- **A token with no date** is refused after a sign-out, since he can remove `max_age` too.
- **A provider that never dates one** would then shut her out for good. So a sign-out is noted only if one of its sessions was dated.
- **Seconds.** A sign-in right after a sign-out would have the same `auth_time`, so the sign-out waits for the second to end.
- **A key that has ended** counts as a sign-out, as of the latest authentication that used it, which is on disk. Otherwise the stolen browser would sign in again on the provider's memory, and get her next key.
- **A page whose session has ended** still names its account, by a second cookie that the site's key seals ([UR1](bugs/UR1.md)).
- **What a session began** ends too: its requests, and its unused invitations ([UR3](bugs/UR3.md)).

## After a recovery

To accept the loss for her would have been simplest, and would break the promise that whoever saw a dropped save is told. So the site repeats her removals with a copy of her floors, and she accepts the loss herself.
It keeps no record of what it has repeated. Each repetition is guarded by the moment of her decision, so it goes through all accounts at each start.
It enrols nobody again by itself, and whoever comes back is outside the group ([UR4](bugs/UR4.md)).

## Next

- A private project's owner cannot confirm its members at the site.
- An account that never joined a site is nobody's. A leaver whom the provider still admits can enrol with it.
