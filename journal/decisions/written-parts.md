# Shorter commits across ranges: written parts, and why not one round

## The problem

One caller of `bench payments --shapes transfer` got 0.6 times PostgreSQL's rate. A commit across ranges takes two rounds of replication before its answer, and a third to store its parts.
The next transaction on one of those keys waited for that third round.

## Options

Commits a second, three runs of 1 s each, on an idle 32-core AMD EPYC machine. Each option alternated with its own runs of `54b4732d`.

| `transfer`, callers | 1 | 16 | 64 | 512 |
|---|---|---|---|---|
| PostgreSQL | 680, 556, 655 | 3,675, 3,328, 3,494 | 3,573, 3,187, 3,386 | 3,442, 3,456, 3,680 |
| `54b4732d` | 412, 415, 492 | 2,227, 2,921, 3,040 | 5,609, 5,742, 5,830 | 7,537, 8,561, 7,835 |
| A bound for one round: parts vote before they are durable, which is unsafe | 568, 551, 564 | 3,666, 3,763, 3,804 | 6,634, 6,199, 6,233 | 9,233, 9,083, 8,996 |
| `54b4732d` again | 375, 431, 455 | 2,040, 2,876, 2,945 | 5,500, 5,955, 6,091 | 7,062, 7,929, 7,999 |
| **Gets and commits pass a written part (X15)** | 481, 438, 496 | 3,061, 2,853, 3,040 | 6,039, 5,684, 6,081 | 8,471, 7,873, 8,192 |

The manual's table of transfers and totals has the first two rows. Its other shapes, and those under overload, ran with X15.

The bound is three lines in `vote`: propose the part, and answer at once. It also took `total` from 3,060 to 3,551 at 16 callers, and from 13,210 to 14,344 at 512, by the medians.

**Written parts** gain 12% for one caller by the medians, and 1 to 6% for more, which is within the noise. We had expected 10 to 20% throughout. They need no new message or format, and a get no longer makes
the range replicate a resolution by itself, so they stay.

**One round** was not built. At best it would meet the targets for 1 and 16 callers, and give 1.8 and 2.6 times PostgreSQL for 64 and 512, where the targets are 2 and 3. A real one would gain less:

- The anchor's keys become a part too. [That was measured](commit-across-ranges.md) at 12% more CPU in the ledger mix, and it ends the chains of early reads on a hot anchor.
- A transaction is then committed once all its parts are durable, so its outcome can no longer be had from the anchor alone (X2). `Status`, a commit that is sent again and a backup of outcomes
  would each have to ask every part's range, and to bar the attempt there. A lost range would then keep the anchor's keys too.

So it would have to be a second protocol, for transactions on cold keys in a quiet cluster. [A model](one-round.md) has since shown what its recovery needs.

## What nearly went wrong

A get of the present may pass below an undecided part. At first an aborted part that was still being removed counted as one, and it may lie below a written part on the same key. The get would then have missed
an acknowledged commit. We found that by reading the rule again, and `TestGetDoesNotPassBelowAWrittenPart` shows it. Now such a part counts as written with nothing.
We hoped that this would also help HTTP callers without locks under overload, whose lost runs leave many. In the simulator they kept 76% of their best rate before, and 74% after.

## At a distance, and with faults

Commits a second from 64 callers with `--delay 2ms`. These are single runs, with the servers and the driver on three cores of a heavily loaded machine, so only large ratios mean anything. All books balanced.

| | `transfer` | `trio` | `wide` | `slow` | `total` |
|---|---|---|---|---|---|
| Waybill, 1 s | 775 | 167 | 564 | 986 | 1,226 |
| PostgreSQL, 1 s | 331 | 164 | 242 | 209 | 98 |
| Waybill with `--faults`, 4 s. No call failed | 433 | 79 | 222 | 579 | 893 |
