# FP19a: a file that a Dask worker never closes is dropped, and the program succeeds

**State:** open

A model found it, as what [FP19](FP19.md)'s fix left. Only the workers have imported the package, so none of its code runs in the process whose exit code counts. [CL22b](CL22b.md) has the same cause. No fix of its own has been tried. `audit/bugs/FP19a.py` is expected to fail.
