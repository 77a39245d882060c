# Indexes

**Status:** designed, not built. Nothing here is measured.

## The problem

The manual's recipe has programs write their own index rows. In a trial it went wrong at the first import: a shipment was listed at two depots.
A backfill beside under 100 writes a second left 291 of 100,291 entries stale, or failed three times of three with `--unchanged-since`.

An index must never disagree with its rows: at any time, through imports and aborts, on a standby, and after a restore.

## Options

| Option | For | Against |
|---|---|---|
| Exact entries: each write deletes the old entry | A lookup reads only entries | Every blind write must read its old row. `--on-existing` and purges decide for each row at the vote (I4, I11), while its entry lies in another range. That reopens P6 and P7 |
| Entries beside their rows, in each range | A write stays in one range | A lookup asks every range of the prefix: 60,000 at the customer's size |
| Entries made from the change feed | Writes pay nothing | It lags, so a transaction cannot rely on it |
| **A superset of entries, each checked against its row** | Deletes, purges and skipped rows need nothing. No write reads the old row | A lookup reads each row, which it returns anyway. Stale entries need a sweeper. Every put of an indexed row crosses ranges |

The last is chosen. It has one invariant, and all that follows serves it:

> From the time at which an index is *whole*, each live row that has the fields has a live entry.

## Entries

An entry's key is the index's random ID, the fields, and the row's key. Its value is empty. Entries lie under the tag that the first release used for descriptors,
which every cluster has a range for, so the key space need not grow. No scan, feed, export or fingerprint reaches that tag.

| Field | Encoded as |
|---|---|
| `false`, `true`, a number, a string | A type byte in that order, and then the value |
| A number | Sign, exponent and digits, exactly. `1`, `1.0` and `1e0` are one value, and no digit is lost to a float |
| A string | Its bytes once unescaped, with zero bytes escaped and a terminator |
| Absent, `null`, an array or an object; a value that is no JSON object | No entry. A counter is no object, so adds need nothing |
| Given twice in one object; over 1 KiB in all | The write is refused, naming the key and the limit. A backfill that meets such a row fails in the same way |

One function on the nodes derives a row's entries. Clients, old ones too, know nothing of them.

## Writes

The node that takes a commit adds a put for each entry, which becomes a part like any other. It lists in the commit the indexes that it derived.

Its list of indexes comes by gossip, and may be old. So each range keeps a *mark* in its replicated state for every index whose prefix overlaps it.
A holder refuses a put under a marked prefix if the commit does not list that index, and sends the definition back. Splits copy marks, and merges join them.
A range without marks does no more work than today.

An entry's put reads nothing, so two writers of different rows never conflict over entries.

## Creating and dropping

1. The definition is stored, as *filling*.
2. Each range of the prefix takes the mark. That waits for the parts and queued commits that lack the index, and for undecided imports that do, which `status` names. It returns its high-water mark.
3. The job scans the prefix as of the highest of those, and imports the entries. The job holds that history.
4. The index is whole from that import's commit. Earlier times are refused.

A row that is live at or after that commit was last written before step 3's time, and the import has its entry, or after, and its writer gave it one.
No sweeper runs until the index is whole.

A drop ends lookups first, then removes the marks, and then purges the entries. A writer with an old list may still add a few, so sweepers also delete entries of unknown indexes.

## Lookups

A node scans the entries and gets their rows, in one snapshot. It returns a row only if that derives this very entry, so each row comes once, in the index's order.
It leaves out the rows that the caller's certificate does not reach, and never gives an entry to a client. Stale entries count against a page's work, so a page may be empty.

In a transaction, the reads are the span of entries and the returned rows. A row that enters the result writes an entry in that span, even if a stale one is there. One that leaves it was read.
Either is a conflict (X1). So "look up, and put if there is none" keeps a field unique. The client sends its pending writes under the prefix with the lookup, and the node lays them over the result.

## Sweeping

A sweeper deletes an entry in a transaction that reads its row and finds that it no longer derives it. A put that brings the value back either comes first, and the sweep conflicts, or comes later, and writes the entry again.
The deletion is a version, so lookups of the past still find the entry.

## Bulk changes

An import derives entries as it reads, sorts them with its rows, and stages them under its own ID. So they appear at its commit, and its abort clears them (I1 to I3).
Entries always replace: `--on-existing`, `--on-duplicate` and `--unchanged-since` apply only to rows. A skipped row leaves a stale entry.
A range refuses an import that does not list its marks, and the job then starts again with the new list. Purges and deletions add nothing. A revert puts rows, and so derives entries.

## Backups, standbys and recovery

| Case | Entries |
|---|---|
| A chain of all keys | It has the entries, and each link has the definitions with their whole times. That needs backup format 5, since earlier readers refuse such a scope |
| A restore of all keys; a standby | They bring both. The ranges take the marks before any write is let in. An index that was filling at that time is filled again |
| A restore of a span or under a prefix | It derives the target's indexes, as an import does |
| Any recovery or loss that is found out, in the rows' or the entries' ranges | The index is no longer whole, and is filled again. Even `--whole` needs that: a row's change can be lost while the sweep that followed it survives |

Deriving entries in every restore would keep them out of backups. But a restore would then sort all its entries, and a standby, which takes no writes, could never sweep.

## To be measured

A lookup of 20 rows in under 3 ms; a write with one index at no more than a hand-over's cost; an import with one at twice the time at most.
The risk is a hot key under an index: each of its commits then has a part in another range.
