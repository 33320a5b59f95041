# OP38b: an earlier release's recovery key was an owner until an owner's first command

**State:** fixed

The author of rule W25 noted it as a limit: only the keyring tells such a key from an owner, and a ring did not read the keyring.

A second model read the reasons, and found that each has an answer. The upgrade to level 4 now lowers the key, as [the journal](../rights-that-end.md#keys-of-earlier-releases) explains. Until that chore reaches a project, which takes seconds, the key is what it was before the upgrade.

The tests are `w25_the_upgrade_lowers_earlier_recovery_keys_in_each_ring_and_no_owner` and `a_recovery_key_of_an_earlier_release_is_no_owner_before_an_owners_first_command`.
