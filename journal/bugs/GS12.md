# GS12: `link rm` did nothing while one ring was down

**State:** fixed. A model found it.

It listed the links first. Given the whole address, it now ends the link in the rings that are up, and still exits with 5. By its id alone it needs the list.
