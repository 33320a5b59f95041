# LH1: a link's page ended at a name that was deleted before it

**State:** fixed. A model found it, as a link's holder.

A listing at a moment walks the deleted names too, and a full page named the next place of its walk. That could be an old deleted name, or a bound between two leaves of them. The server judged the query, and not that cursor.

**The rule:** a link's page ends only at a name that it may see. `ListForLink` names the link's key, as `LatestForLink` does, so the members can check it. It passes over hidden names. If its proof fills up among them, the next page begins again at the last visible name.
It serves plain listings too, which meet the deletes that the first rules left among the files.

| option | why not |
|---|---|
| Deny such a page | An honest link's long listing would fail. |
| A cursor just past the last item | A page with no item could not go on. |
| Seal the cursor | It needs a secret that all servers share. |
| Walk on until a visible name comes | The proof has no bound. |

The grant has the serial number of the map's root, so the walk skips each subtree of deleted names that has not changed since. Before, a link's later pages read them all.

**What is left:** if 1 MiB of proof passes with no visible name, the page is torn, and the listing fails. That takes thousands of old names in a row, in leaves that changed since the link, or deletes of the first rules that the ring has yet to move. A page's length can also hint at how many names it passed.

The test is `w29_a_links_page_never_ends_at_a_name_that_was_deleted_before_it`.
