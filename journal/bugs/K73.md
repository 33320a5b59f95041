# K73: members' memory grows for half an hour

**State:** narrowed

## How it showed

Under `keel demo -- churn 4000 32 40 30`, each member gained about 50 MiB in 25 minutes, and had not levelled off: see [K67](K67.md).

## Cause

The index was still filling the memory that it is given. We found no leak. Three runs were made on a crowded machine, with an allocator that counted the live heap and sampled it by call stack. The figures are one member's, in MiB.

| run | minutes | live heap | resident | what grew |
|---|---|---|---|---|
| the same load | 5 to 27 | 33 to 69 | 150 to 199 | the index's table in memory by 32, and its cache by 2 |
| 600 saves of 1 KiB a second | 15 to 27 | 142 to 158 | 363 to 375 | the index's cache by 20, to 44 of its 48 |
| that, with `memory_bytes` of 128 MiB | 4 to 12 | 66 to 59 | 219 to 262 | nothing by more than about 2 |

Each overwrite adds entries to the table, even if the number of files stays the same. It is written to the disk at 24 MiB by the library's count, and takes about twice that. The first run had not reached that.
In the second, which made a million saves, it did so every few minutes, and the heap fell each time. In the third both bounds are an eighth as large, and the heap stayed between 53 and 68 MiB.

Resident memory was two to four times the live heap. In the last two runs it rose in steps of 30 to 70 MiB, with minutes of no growth between, while the heap did not. We take that for memory that the allocator keeps after a peak,
mostly in huge pages, but have not shown it, nor where it ends.

The first load was later run for 62 minutes, at 1b8e42a7, and **it levels off.** A second cluster ran beside it with the allocator's huge pages switched off. Neither failed a save. These are the four members' resident MiB:

| minute | 5 | 33 | 37 | 53 | 57 | 61 |
|---|---|---|---|---|---|---|
| as shipped | 131 to 139 | 186 to 196 | 188 to 196 | 197 to 210 | 191 to 204 | 194 to 205 |
| without huge pages | 81 to 89 | 130 to 140 | 115 to 136 | 143 to 155 | 121 to 135 | 126 to 146 |

Without huge pages, each member's memory fell twice by about 20 MiB, as it would when the index writes its table out. Huge pages add 50 to 70 MiB. The heavier load was not run for an hour, and no server has run for a day.

Nine saves of the second run got no answer. The errors that we read name overloaded members, as in [K67](K67.md).

## Fix

None is needed for the heap. The runs also showed [K73a](K73a.md).

## Cost

None.

## Tests

None. It takes real processes and many minutes, and no growth without a bound has been seen.
