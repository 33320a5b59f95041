"""Random S3 calls under faults, and a check of their record against S3's semantics. `test_model.py` runs it.

- `clients.py` chooses calls, `sdk.py` sends and records them, and `faults.py` disturbs the gateways and the rings.
- `semantics.py` is S3 for one key, `steps.py` turns a record into steps on keys, and `search.py` orders the steps.
"""
