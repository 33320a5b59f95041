# K76: a test of S3 times out on a starved machine

**State:** open

## How it showed

At a load average of over 200, `test_a_counter_is_exact_while_leaders_die` ended in a timeout. It does so too when the test and its 24 servers share one core with busy loops. No count was ever wrong.

## Cause

The test gives boto3 0.6 s for each reply, which nothing promises. But that is not all of it: on such a core Keel also fails a patient client, and with no fault. Each row is one run of the test's counter, at b440e34e.

| busy loops | boto3 waits | leaders killed and paused | result |
|---|---|---|---|
| 10 | 0.6 s | yes | All 13 attempts at the first PUT timed out. It was applied once. |
| 10 | 60 s | yes | The first PUT took 24 s, and two later ones got 503 after 18 s. |
| 20 | 60 s | no | The first PUT took 28 s, and the next six GETs got 503 after 13 s each. |

In the last two, the loops were stopped after a minute. The count then ended within 11 s, and was exact. Saves that wait this long, and reads that fail, on starved processors are [K67](K67.md) and [K74](K74.md). The servers' logs of these runs were not read.

## Fix

None. The test is unchanged, and can still fail on a machine that is starved.

## Cost

None.

## Tests

`audit/bugs/K76.py` is expected to fail. It runs the test beside 20 busy loops, and boto3 gave up in each of six runs. With no loops it passed in both of two.
