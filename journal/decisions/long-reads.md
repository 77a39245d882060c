# Long reads are bulk work

**Problem.** Eight loops of `count` took a get's p99 from 7 ms to seconds, and beside 64 an HTTP get waited for 30 s. There were three causes.
A scan's later pages counted as begun work, which goes before new calls in a sender's window, and all of a node's HTTP and gRPC callers share one window.
Pages took the workers of point requests. And Go looks at the network only every 10 ms while any goroutine is ready.

**Decision.** The client marks a scan as long once a page was full or four have passed, and cuts the pages before that at 1,000 rows.
A long page uses no credit, and waits at the node in a queue with workers of its own. While the node serves others, those have half of the cores, and pause after each page of 4,096 rows.

| Option | Verdict |
|---|---|
| Keep a share of the window for new calls | Not built. A window cannot tell a get from a transaction's first read, so it would weaken the rule that begun work goes first. It also leaves the cores to the pages |
| Take every scan without a limit for long | Not built. Most short scans are of a prefix and have no limit, and earlier clients would have all of theirs demoted |
| Use the workers of backups and imports | Not built. A backup's one page would wait behind 64 counts' |
| Pace only the reading of pages | Enough for counts. Beside 64 HTTP scans p99 was still 168 ms, since encoding a page takes several times as long as reading it |
| Also have long scans take turns to encode | Chosen. By itself it took that p99 to 36 ms, and the scans from 0.54 to 0.32 million rows a second |

**Numbers.** One node on one core has a million rows. A caller makes 300 gets a second over HTTP, each timed from when it was due. `7f87533c` and the change ran alternately,
three times each, for 4 to 8 s a row. The core's steal was 0% in all runs, but other cores of the machine were busy.

| Beside the gets | p99 before, ms | p99 after, ms | Unserved of 2,400, before | Million rows a second, before | After |
|---|---|---|---|---|---|
| Nothing | 7.1, 5.0, 6.0 | 7.2, 7.5, 6.3 | 0 | | |
| 1 count | 357, 85, 194 | 17, 16, 16 | 0 | 4.9 to 8.5 | 4.3 to 4.8 |
| 8 counts | 9,510, 9,112, 6,141 | 16, 16, 16 | 171 to 1,082 | 4.5 to 9.6 | 4.8 to 5.9 |
| 64 counts | 17,370, 30,029, 30,229 | 14, 11, 14 | 1,519 to 2,387 | 5.7 to 7.0 | 2.1 to 8.0 |
| 64 scans | 30,372, 40,359, 22,789 | 29, 153, 46 | 2,315 to 2,366 | 0.29 to 0.40 | 0.25 to 0.33 |

An unserved get failed, or could not be sent within 4 s of the run's end. None was afterwards. The rate of 64 counts is rough, since they end together about every 15 s.
With no other caller, a count took 120 to 223 ms before and 185 to 192 after, and a fingerprint 540 to 562 and 542 to 649.

The aim of a p99 within 1.5 times was not met on one core: it was about twice beside counts. Long reads [now leave cores idle](idle-cores.md).

**A wrong guess.** We took a page's limit for free to change. But a page that reaches its limit is checked against restores only up to its last row, while it resumes at the next stored key.
A cut page would thus have passed over a restore's keys (I10). The client now resumes just after the last row, and a long page is checked whole.

**Cost.** A scan of over 1,000 rows takes one more round trip. Beside traffic its pages are smaller, which costs more over a long path.
Long reads are served in turn, so a small one waits for a page of each of the others.

**Feeds.** If a node's 64 places are taken, the name with the most gives up its newest to one with at least two fewer. A fixed share for each name would leave places unused where one name has all the consumers.
