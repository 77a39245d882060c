# Bookings: waiting in all ranges at once

## The problem

Transactions that met in many ranges [made twenty attempts each](../bugs/911-many-attempts.md), so more callers got far fewer commits.

## Options

| | Verdict |
|---|---|
| Prepare the parts in key order | [Built earlier](../bugs/080-long-calls.md), and slower |
| Let older attempts abort younger ones | Not built. The younger already give way, and it is they that lose so often |
| Pause for longer after each loss | Not built. The oldest would pause longest |
| A queue in each coordinator | Not built. It would help three nodes, and not a hundred |
| **Keep a place in line in every range, and prepare when all are first** | Built. The [architecture](../../internal/ranges/txn/doc.go) has the rule |

A booking is an entry in the holder's table of waiters, which outlasts its call. It stores nothing, and no commit relies on it.

## Result

In the simulator, with 30 ms between nodes, 64 callers make about 50 commits in 10 s either way. They lost 976 to 1,095 attempts in four runs, and now lose 86 to 126 in 32, of which about 60 come with the first rush.
They send about 13,600 bookings in their place. Those have no values and make no log entry.

These are commits a second of three real nodes that shared one core with the client, on a busy machine. Each transaction locks one key and writes 15, in as many of 20 ranges.
The builds ran side by side, three times for 4 s.

| Callers | Keys in a range | Before | After |
|---|---|---|---|
| 64 | 10 | 22, 22, 22 | 106, 104, 105 |
| | Its longest call, s | 3.4, 3.6, 4.0 | 0.8, 0.8, 0.8 |
| 4 | 10 | 149, 160, 139 | 194, 189, 164 |
| 64 | 1,000 | 435, 498, 486 | 378, 455, 433 |
| 64 | 30,000 | 593, 675, 717 | 564, 683, 697 |

## What it costs

- Where a second attempt would mostly have succeeded, as with 1,000 keys, it loses a tenth.
- A younger commit across ranges now waits behind a wide one in any of its ranges, and not just in one.
- If a coordinator dies, its bookings keep younger parts waiting for up to 2 s.

## What failed

- At first every wide transaction booked for 2 s after any had waited. With 30,000 keys that lost a quarter: 329, 577 and 541 against 446, 734 and 790.
- At first a booking waited for older transactions' locks. The model stopped making progress in its fourth seed. A replay waits by rank, so it may be waiting for a younger owner, who waits behind the booking.

## One rule for waiting

Bookings could become that rule: book all keys by age, and only then read. But a hot key would then stand idle from each reader's turn until its part is written, which is what [early reads](hot-keys.md) and ranks avoid.
So ages and ranks still stand side by side.
