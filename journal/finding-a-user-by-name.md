# Finding a user by name

**Decided:** a profile keeps a copy of the catalog's users and open invitations, and each search brings it up to date by a fresh round of the feed. It holds. The code is `client/src/handle/roster.rs`.

## The problem

`keel share`, `keel group add` and the web site listed every user to find one. An invitation listed them twice, and every invitation too, of which the catalog keeps one for each name.
A list of 5,000 users takes 1.42 MB, so 12,000 take about 3.4 MB, in twelve pages in turn.

| option | why not |
|---|---|
| An index by folded name, in the catalog | It is the only cure for a profile's first search. But it changes every root, so it needs a new ruleset, and it puts Unicode's tables into the rules. |
| Read the name's invitation, and then the key that used it | It proves that one key has the name, and not that no other has it. Administrators can also publish a user with no invitation. |
| A server searches, and proves what it finds | It could hide a namesake or a twin. |
| Remember the names that were found, and check each again | It misses a namesake who came later. |
| **A copy that the feed keeps current** | Chosen. It adds no query, and the client runs the feed's walk, so no change can be left out. |

Among 5,000 users, a search now receives 1.9 kB if nothing has changed, and 72 kB after three changes. So some 60 changes since the last search cost as much as the whole list. A profile's first search still fetches all, and so does every search of a client with no profile.

## A wrong guess

We took the feed to work for the catalog as for any project. It gave no change at all, and the first test found a namesake hidden. The feed picks versions by their height, and the catalog's records have none.
Giving them one would change roots. So in the catalog the feed gives every record of each leaf that has changed. Nothing had followed the catalog before.

## Why the file is only a cache

It holds its cursor and its records under one checksum, and is replaced whole. Any copy that was ever written is thus right for its cursor, so two commands may race, and a damaged file is fetched anew.
The catalog is read by a session that gives up a lost floor, so a recovery between two pages could mix two histories. The file is therefore marked with the era from before its round, and is used only in that era.
A catalog that is still under the first rules has no feed, and is listed as before.
