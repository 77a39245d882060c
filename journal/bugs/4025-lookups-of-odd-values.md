# 4025. Lookups of odd values gave other rows, or none

**Found by** three independent testers.

| How it showed | Cause | Fix |
|---|---|---|
| A float of 2^60 found the row of 2^60 + 24 | Clients write a float's shortest digits, which the node reads exactly | All four clients refuse floats that stand for several whole numbers. TypeScript takes a `bigint` |
| `"a\ufffd"` also found `"a\ud83d"` | An entry has U+FFFD for half of a surrogate pair | A lookup passes over a row that has a half in a field that it names, and cannot name one itself |
| A row with a member 10,001 deep was in no lookup, and `index check` missed that | The parser took its limit on depth for "no JSON" | It has no limit. Beyond 100 levels it goes on in a loop |
| A `next` that was cut short gave rows twice, or never | It was a bare entry | `next` has a checksum, which also covers the query. So has `read`, which could have lost rows in the same way |

Refusing to write the odd rows would have been less code. But such rows are stored already, and an index over them could then not be filled again, as in a restore. Encoding the halves themselves would have made their stored entries stale.

**Tests.** `TestLookupOfAnOddValueIsExactOrRefused`, `TestLookupsTextsAreTakenOnlyWhole`, `TestOnlyAnObjectIsTakenButAtAnyDepth`, and one in each thin client.

**Cost.** A program that looks up such a float must use an exact type. A deep row that an earlier release wrote lacks its entry until it is put again; `index check` now counts it as missing. Nodes give checksums from cluster version 8 on.
