# RT6: the package could not be imported in conda's Python

**State:** fixed

## How it showed

A model found it, running the package's tests in conda-forge's Python 3.14. `import keel` raised `AttributeError`.

## Cause

That build has no `os.memfd_create`. Only a forked child needed it, until the fix of [CL22](CL22.md) called it at the import.

## Fix

The package calls the C library's.

## Cost

None.

## Tests

`test_the_package_works_in_a_python_that_was_built_for_an_old_linux`, in `python/tests/test_processes.py`.
