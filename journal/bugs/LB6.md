# LB6: a lock wrote an old mapped page over another site's save

**State:** fixed. A model found it.

The mount does not hear of a write through a mapping until the kernel writes the page back. See [leases](../leases.md#mappings).

Tests: `a_lock_passes_on_what_was_written_through_a_mapping_and_puts_no_old_page_over_anothers_save`.
