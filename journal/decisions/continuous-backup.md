# A link every ten seconds

A week is 60,480 links. Opening such a chain took 48 s, against 0.03 s for 170 links, and every backup opens its chain. Merged links
did not help: they keep only last versions, so the originals must stay.

| Option | Verdict |
|---|---|
| An index of manifests, with the objects left as they are | Opens fast, but a restore still makes a request for each link |
| A log beside the chain, folded into hourly links | A second format and a second reader, for the same result |
| Join runs of links into one ordinary link with all their versions | Chosen. Restores, queries and expiry see a chain of 170 links |

Only the last was built. Joining starts above 170 links and goes by counts, not by time, so an hourly schedule never copies a byte. Runs end at
multiples of 64, 512 and so on, so rivals' runs nest. In a week each version is copied fewer than three times. A run is cut where a link
introduces keys. Dropping those introductions should be exact, since aborted rows are never exported, but this way nothing rests on that.

The replaced links stay for an hour, because readers without a cluster cannot pin. Their names are listed and their files are not read.
That listing is why the week opens in 74 ms and not 30. [The figures](../measurements/earlier-figures.md#long-chains) are in the manual.

## What else stood in the way of ten seconds

| Problem | Change |
|---|---|
| A commit just after one link's end waits an interval and then a whole backup | Backups start early. With a lead of a tenth, one wait on a busy machine was 10.0 s, so it is now a fifth |
| The weekly full backup takes hours, and a URL's backups never overlapped | The old chain goes on until the new one has caught up |
| Exports and merges shared one queue for their rate, so each page would wait behind reads of 2 MB | Each has its own |
| 8,640 job records and blob directories a day | The last 32 records stay; a directory goes with its last object |
| Each backup read every chain that was kept | It reads the newest. All are read 256 times in a period of `--keep` |

## Cost

Three nodes on five cores of an eight-core virtual machine, 1,500 ranges, the ledger mix at 25,000 requests/s with 500 lease moves/s, in alternate
runs of 60 s. Row operations per core-second were 8,018, 8,068 and 8,178 without a schedule, and 8,113, 8,004 and 8,530 with one. The nodes were
near their five cores' limit, where they batch more as work is added, so this shows only that the cost is within the noise. The idle cluster
shows the fixed part: 0.13 of a core without the schedule, and 0.21 with it, which is 2% of the loaded cluster's 4.1 cores.

## What the tests found

- The random model found that a merged link over exactly one joined link was taken for an original, so `backup history` lost versions. It took 199 runs, and the
  default is 100.
- Once backups read only the newest chain, a job that had drafted in an older one never saw that its place was taken, and tried for ever. The simulation found it.
