# K73. A commit succeeded whose answer a test meant to lose (not reproduced)

**Found by** the thin clients' scene of a proxy's errors, once. The test's network was [then changed](test-changes.md) with no trace.

**Tried.** The scene passed 40 of 40 runs on busy cores, ten for each client.

**Verdict.** Nothing points to a wrong answer. The scene's fault begins only once the commit is stored, so a client that got past it and reported success was right. The first run's way past it stays unproved.
