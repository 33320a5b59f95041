# PU9: Amazon's CRT client could not download an empty object

**State:** fixed

A model found it with Mountpoint's client. That library asks for a range first, and knows an empty object by `<ActualObjectSize>` in the 416. The gateway now adds that element, and answers a range from the end of an empty object with the object.

Test: `test_a_range_of_an_empty_object_shows_that_it_is_empty`. `test_sdks.py` drives the CRT client itself.
