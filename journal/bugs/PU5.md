# PU5: a data set in which one file was a link read back with half of its rows

**State:** fixed

A model found it with pandas. Python listed a link under a type that pyarrow skips, and the gateway served its target's path as the object.

The library now follows a link or fails, for every interface. [Following links](../following-links.md) has the design, and the one case that is left.

## Tests

`s3::links` in `cli/tests/cluster`, `python/tests/test_links.py`, and `test_tools_read_a_link_as_its_file`. Planted: `a-link-leaves-the-public-folder`.
