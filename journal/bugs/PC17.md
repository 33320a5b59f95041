# PC17: `device rm NAME` could not be run again

**State:** fixed. A model's recorded run found it.

The catalog drops a device from its person's list before every ring knows. A second try then said that there was no such device, while it could save for a second more.
A name that no live device has is now looked for in the earlier versions of that list.
