# LK11: after a pass that was held back, a guest's `sync` replaced a colleague's file

**State:** fixed. A model found it.

A sync that gets no listing saved with no condition whatever it had sent before, in case the answer had been lost. But the notes of a bundle that was abandoned stayed too, and the ring protects others' files only from someone who may just add.

A pass whose requests were all answered now forgets those that did not apply. If a doubt remains and she may read the file, its version shows whether it is that request's. Only an adder still saves with no condition, after a kill or an outage. She can then replace a file that the same device has saved within a day from another folder, as [GS8](GS8.md) says.
