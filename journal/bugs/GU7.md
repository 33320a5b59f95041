# GU7: two rivals for a name that a split cuts were both refused

**State:** fixed. A model found it.

In 19 of 486 races, each one's clearing changed the other's stamp, in step, all 8 times (X9). Nothing was saved.

From its second clearing on, an update now tosses a coin, and on heads first waits for twice as long as its last try took. A wait before every clearing would let each stamp grow old. Both can still lose, by chance.

It has no plain test of its own, since it is a rare race.
