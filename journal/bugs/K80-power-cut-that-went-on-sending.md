# K80. A test's power cut let the node go on sending

**Found by** `TestRangeOfFiveIsRecoveredFromTwoAndGetsItsVotersBack`, which failed 3 of 150 runs of plain `go test`.

**How it showed.** In all three, node 1 logged "this disk has lost writes that another node remembers" just after the recovery, and never served.

**Cause.** The tests' helper copied the disk of a running node, and only then stopped the node. In between, that could sync its log and tell node 2,
which stored the position. The copy was then an old disk, which no power cut makes, and node 2 was right to say so.

**Fix.** `cutPower` fails the node's writes to the network before it copies the disk. The disk still has only what was synced.
All tests of the package that cut the power use it. The test then passed 500 of 500 runs.

**Test.** `TestSurvivorsThatLostPowerOneAfterAnotherAcceptEachOther` lets the node run on for a second after the copy. It failed 10 of 10 runs with the network left on, and passed 50 of 50 with it cut.

**What it also showed.** A recovery does not cope with a disk that really is old: [K81](K81-old-survivor-stops-a-recovery.md).
