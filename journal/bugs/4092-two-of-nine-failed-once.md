# 4092. `TestNoRequestFailsWhenAnyTwoOfNineDie` failed once (not reproduced)

**Found by** CI, on simulated time. Neither the output nor the commit is known, so neither is the check that failed.

**Tried.** A plain test binary, whose order of goroutines differs from run to run, on a busy machine. Each run kills all 36 pairs of nodes.

| `-stage-seed` | Runs | Failed |
|---|---|---|
| 1, the default | 175 | 0 |
| 88 others | 88 | 0 |

Of these, 85 ran at `df105afe` and 178 at `a3504685`. The later ones also timed each round of a transaction, a write and a read.
The slowest round took 1.7 s, where each of its three calls may take 4 s.

**Verdict.** No cause was found, and nothing was changed. A failure in one order of a few hundred is not ruled out, nor is a bug that has been fixed since.
The race detector and earlier commits were not tried. If it fails again, keep the commit and the output: `go run ./test/replay` then repeats the run.
