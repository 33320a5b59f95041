# LH3a: the proof of a project's totals names an appointed owner

**State:** open. A model found it by reading, after [LH3](LH3.md).

A guest who may save gets the whole proof of `Account`, since she must show it to another ring to bring room. Its leaf also has the project's takeovers, each with the new owner's key. A project with no takeover shows nobody.

The cure is to move the takeovers to a section of their own, which needs a migration of stored projects. The expected failure is `w28_the_totals_that_a_guest_has_proved_name_nobody`.
