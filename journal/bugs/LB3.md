# LB3: a copy of new files over a quota saved a part

**State:** fixed. A model found it.

A pass takes turns if replacing may need less room than staging. A plain `cp` may replace any of its files, so it always did. It now looks whether one exists.
