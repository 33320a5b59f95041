# PU18: `blockcache::keel://` raised `AttributeError`

**State:** fixed. A model found it.

That cache needs the insides of fsspec's own file class, which Keel's reader replaces. It is now refused, with the names of the two caches that work. Keel's own cache already keeps blocks, in memory.

The test is `test_a_cache_of_blocks_is_refused_and_names_those_that_work`.
