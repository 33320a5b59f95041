# G3: once a primary's epoch chains passed 8 MiB, `status`, `recover` and `replace` stopped working for good

**State:** fixed

## How it showed

After the 43rd split with long names, seven of eight primaries seemed not to answer. A repair by the policy could do the same to the server that took over.

## Cause

A report was one message with every ring's whole epoch chain, and each child ring repeats its parent's. A message that is too large for a frame is dropped.

## Fix

A report has each epoch change once, and comes in pages of at most 128 items and about 1 MiB. A server earns each further page by items that verify, so a liar cannot make a survey endless.
The answer to an order has only the ring's newest changes.

One ring's own chain still travels whole to a new member or a new client, as [the limits](../../docs/understand/guarantees.md#the-limits) say. That takes some 450 such splits, each of the last one's child, to fill half of a frame.
From there on `keel admin split` refuses, like the policy, which now counts each ring's chain in place of their sum.

## Cost

A survey takes one more round trip for each page. A liar that answers each page slowly can make it take 3 s for each of 3 pages, and for about every 16 rings. Not measured. The report's format changed, and there is a new request.

## Tests

In `sim/tests/splits.rs`: `a_report_has_each_epoch_change_once`, `a_report_on_many_rings_comes_in_pages` and `a_liar_that_always_has_another_page_does_not_hold_up_a_survey`. The planted bugs are `survey-`.

## Attacked

A liar's page could have any number of items, and the operator's work can grow with the product of its seats and its changes. Such a page is now no answer: see `a_page_with_too_many_items_is_no_answer`.
The refusal to split has its test now, `a_ring_whose_epoch_chain_fills_half_of_a_frame_is_not_split`. One ring's own chain can still outgrow a frame, which is the open bug [G3a](G3a.md).
