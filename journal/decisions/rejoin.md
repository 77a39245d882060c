# Rejoining

**Problem.** After a promotion, `standby start` refused both clusters as not empty. A drill reloaded all data, and a switch with its return did so twice: hours each at 40 TB.

**Decision.** The cluster erases what lies above the last time that it shares with the chain, and becomes a standby at that time. A promotion already erased half-applied links so, and the tables' time bounds find the versions.
The rules are S14 and S15 in [the package](../../internal/jobs/restore/doc.go). Only the chosen options were built.

## Going back

| Option | Verdict |
|---|---|
| Revert by new versions | The writes would stay in histories, feeds and backups, and the chain's versions would lie beneath them |
| Hide the period | Needs a rule in every read, export and collection |
| **Erase** | Chosen. An import's rows may be stored below its commit, so the ranges also fence each import that committed later |

The erased times were read, so they are refused afterwards. The ends of the links that the standby shows meanwhile are the exception, as in a first load: refusing them would leave it with no present until a link ends after the rejoin.
A caller who had read the old history as of such an end, to the nanosecond, gets the chain's answer afterwards.

## Saving first

The caller writes the file, so a node cannot do it all. Saving and then checking that nothing is new would never end beside a writer.
So the writes are stopped as by a fence, which `standby unfence` already undoes, and the job takes the cluster only under that very stop. The stop survives a restart, and so does a repeat of the command.

## The proof

A drilled standby's ranges have kept the time of their promotion. An old primary has no such record, and the fence's word is no proof, since its disks may have been put back.
The promoted cluster's links therefore name the link that it took over from, and each range must have witnessed that one or a published sequel. A record of any later link would not do, since failed backups leave records too.

## Finding the successor's writes

Its first link is a full backup, and blocks have no bounds in time. Reading it would cost what is stored.

| Option | Verdict |
|---|---|
| The newest time in each block's reference | A minute of random writes touches nearly every block of 10 GB |
| Go on with the old primary's chain | No full backup at all, but two clusters would own, sign and expire one URL |
| **End the full backup at the promotion, and follow it with an incremental** | Chosen. No reader changes. The first `backup create` makes two links, and reports them as one |

## Indexes

Sweeps may have deleted the entries of rows that come back. The first build dropped each index, and filled the primary's anew ("Let an old primary or a drilled standby rejoin its backup"). That reads every row, and refuses lookups meanwhile.
Now an index that was whole at the shared time is closed, gets its deleted entries back from their own history, and follows. The entries of given-up rows stay until they are swept, since a lookup checks each against its row.

## Figures

`bench standby rejoin` has both clusters overwrite random rows, so the old primary gives up as many versions as it must catch up on.
Here each took 3,000 writes a second for a minute: about 180,000 versions. All six nodes and the writers shared four cores of a busy machine, with caches of 64 MiB. The sizes took turns, and each run checked its file and a fingerprint.

| Rows, GB | The command, s | Until caught up, s | Writes stopped by the return, s | Steal, % |
|---|---|---|---|---|
| 0.05 | 4.7, 2.5, 2.1, 0.9 | 5.8, 3.0, 2.4, 1.1 | 1.07, 0.56, 0.54, 0.39 | 8, 4, 1, 0 |
| 0.5 | 2.0, 1.6, 1.2 | 2.7, 2.2, 1.4 | 0.69, 0.48, 0.45 | 7, 1, 0 |

The first run of each size was of the first build. The output of a fourth at 0.5 GB was deleted unread. The machine grew quieter meanwhile, which outweighs the size. [Later runs](../measurements/features-timed.md#rejoining) have 1 and 10 GB, at 25,000 writes a second.

By hand, on the first build, four writers ran through a switch, a return, a drill and a takeover. A rejoin followed each, and each of the eight steps had a `kill -9`, one of them just after its end.
Of 935 acknowledged transactions, none was lost, torn, or both given up and kept.

## What stands in the way

- **The promoted cluster's first backup copies everything,** and the old primary can rejoin only after it. That backup is needed anyway, but at 40 TB it takes hours.
  Two ways round it were weighed, and neither is both small and safe. Links that come before their full backup would make a URL that looks like a backup and cannot be restored, which every reader, expiry and lock would have to know.
  A first link that names the old chain's objects would lose them to the old primary's expiry, or with its site.
- **A drill must end within the history.** A fenced primary keeps the shared time for as long as it is fenced, which costs nothing without writes.
- **A cluster's own URL cannot be used again.** Its old links may have given-up writes, and its last word may be a fence, which a standby would take for that of its next promotion.
- **A range that loses its majority during the two passes** may be left with its own history. The standby then stops, and a new one must be started.

## What failed

- A range's earlier record was first kept inside its new one. The check for unknown fields walks each message's schema at the start, and never ended.
- Two planted bugs were missed at first. One test collected no history at all, and the other counted reads, which a small full backup has few of.
