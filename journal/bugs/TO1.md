# TO1: `recover --key FILE` left every ring serving nobody

**State:** fixed. A model found it, following the runbook from a new profile with the key on a stick.

**The cause.** Since rule Q13 an administrator's command reads the catalog with her key's right. `recover` makes a second session, with no floors, to look for lost orders. That one lacked the right, so it was refused after the rings had been fenced. Its question for the servers' kept revocations would have been answered with none.

**The fix.** `User::without_floors` makes such a session, and keeps the right. The test is `lost_rotations::a_recovery_from_a_new_profile_needs_only_the_administrators_keys`.
