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

## Attacks on paper

A second reader held the design above against the rules and the code. The invariant stands, and the choice of a superset. Where the two parts differ, this one counts. Nothing here was run.

### Wrong answers

| | The history | The amendment |
|---|---|---|
| 1 | Every start runs `clearVacantRange`, which deletes all rows under the entries' tag. That range also never splits | Clear only the first release's keys, and give entries a prefix that none of those has. The first index waits for that clearing |
| 2 | Rules go by tag. `checkHolding` (M1, M2), `Now` and `keys.BackedUp` pass over this one, so a node that was given up would serve entries | One predicate names the keys that hold users' data, and each rule asks it. The stop of a switch (S13) and a standby's passes need it too. No entry is ever an anchor |
| 3 | An index is made. A sweeper's list is old, so it deletes the new entries as those of an unknown index, after the backfill has passed them | Deleting takes proof: a drop leaves a record of the ID, and only such an ID is swept whole |
| 4 | A drop "ends lookups" by gossip. A node with an old list looks up while writers make no entries, or the purge has committed | The entries' ranges keep the *period* in which the index is whole, and their holders refuse any other time. A drop ends it there, above their high-water marks. The rows' ranges drop their marks only with a floor above that end |
| 5 | A transaction looks up and finds none. The index is dropped, another row takes the value with no entry, and the first commits without a conflict | The same period is checked when a span of entries is validated, at the commit's timestamp |
| 6 | A recovery takes a row back to its old value, whose entry was swept. A lookup of that value finds no entry, so it never meets the recovered range or its refusal | A recovered range with a mark serves only once the period has been ended in the entries' ranges. One that was made anew, or lagged, may lack the mark, so it asks the tables first |
| 7 | A recovery of the cluster's own tables loses a drop. The definition says whole, though marks and entries are gone | By 4 the definition decides no lookup. Such a loss has every index marked and filled again |
| 8 | A marked range merges with one that is not, and has an undecided import without entries. The job finds a mark, and goes on | Step 2 goes by keys, and always waits and returns the high-water mark, whatever marks it finds. The removal goes by keys too |
| 9 | A restore to a time within a link, at which an index was whole that the link's end has dropped, or the reverse | A link lists every period that overlaps it. Joined and merged links and bases keep them. A standby tells its ranges before it shows the stretch |
| 10 | A caller looks up a value, and a row outside its prefixes has it. It finds none, and puts a second | A transaction that writes may look up only if its caller can read the index's whole prefix |
| 11 | A page may be empty, so the place to resume is an entry, with another's key and fields in it (W3). So is the end of a span that was read | Nodes encrypt that place, and clients send it back as it came, also with a commit |

### Wrong refusals

| | The history | The amendment |
|---|---|---|
| 12 | A commit under an own ID is repeated after an index is made. With its entries it has another digest, or a field that is now too long | The digest is of what the caller sent, and the outcome is looked for before anything is derived (X4) |
| 13 | `recover --whole` reverts a row to a value from before the index, which is too long. No node serves until the revert ends (R20), so nobody can drop the index | That revert derives nothing and passes the marks. The index is filled again anyway |
| 14 | An import has staged rows in one range, and then meets a new mark in another. A pipe cannot start again, and a large file loses hours | An import's entry in the status table lists its indexes, read in the same transaction. Creation stores its definition, waits for the earlier imports of the prefix to end, and only then marks |
| 15 | A restore of all keys meets a cluster with indexes of its own, or an own backup has one that was dropped since | The target's are always derived. The backup's come only into a cluster that has none, and the result says which were left out |
| 16 | A key of 4 KiB has an entry of 5 KiB, and a transaction of 16 MiB grows with each index | Entries have limits of their own, and are charged before they are made (A3, R17). The number of indexes over one key is limited, so that callers' limits stay as they are |

### Costs that were left out

- **An import has one span,** and one that holds both tags would cover the cluster's own tables. It needs a set of spans, each with its own rule for existing keys.
  Its entries fall all over the index, so any two imports under one index overlap, and commit one at a time.
- **A sweep that reads the whole index breaks the rule that work follows change.** A field such as `status` leaves a stale entry with each write, and lookups wade through those.
  So the sweeper follows the prefix's feed, and derives the entries of each version's predecessor. Skipped rows leave no version, so an import that skips any asks for a pass over its entries.
- **A field that only rises, such as a time, sends every write of the prefix to one range.** A lost majority of any range of entries stops those writes too. The manual must say both.
- **The first index widens the backup's keys,** which needs an introduction, and a standby that reads the new format. So it is refused until the upgrade is finished, and the standby is upgraded first.
- **Deriving must be bounded** for `1e999999999`, deep nesting and strings that are not UTF-8. `-0` is `0`. A member whose name has a dot has two readings beside a nested one, and is refused.

### What held

A sweep beside an import that brings the value back: before the promise the entry is stored anew above the deletion, and after it the sweep's read of the row conflicts.
A row that enters a result over a stale entry, since every put writes its entry again. So no put may skip an entry that it believes to be there.
An aborted import, since its entries have its tag.
