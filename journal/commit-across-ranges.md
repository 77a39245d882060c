# Committing across ranges: the anchor decides last

## The problem

A hand-over writes a shipment's header, which may be one of the hottest keys in the cluster, and index rows
in one or two other ranges. It must be atomic, survive the loss of whoever coordinates it, and apply once
however often it is resent. The figure that matters most is CPU for each row, within 50 ms at p99.

## Options

The counts follow from the protocols; only the second was built.

| | All ranges prepare in parallel | The other ranges prepare, then the anchor commits |
|---|---|---|
| Log entries, for n ranges | 2n | 2n − 1 |
| Rounds of replication before the reply | 1 | 2 |
| The anchor's keys are locked | until resolved: 2 rounds | never |
| Other ranges' keys are locked | 2 rounds | 3 rounds |
| Records left behind | one in every range, until all have resolved | one, the outcome that every commit stores anyway |
| Finishing an abandoned one | ask every range, refuse at one that has not prepared, tell all | ask the anchor |
| A split during a resend | the list of participants must stay the same across attempts | does not matter |

The design started from the first. We took the second, known as the last-agent optimisation. It costs a
round, about a millisecond or two against a limit of fifty. In return the hot header is written exactly as in
a one-range transaction, so readers pass below it instead of waiting, and there is one place where the
outcome is decided, by the code that already decides one-range commits.

It would be the wrong choice across data centres, where a round is tens of milliseconds.

## How it keeps the rules

- X1: every other range, read-only ones too, replicates a part that locks what it read and wrote. The anchor
  validates its own reads at the commit timestamp, which is at or above every vote.
- X2: a part names its anchor. Its holder waits half a second, has the anchor bar that attempt unless it
  committed, and resolves it. Barring an attempt leaves the transaction free to try again.
- Two attempts that want each other's keys would wait in a circle, so the younger yields.

## What nearly went wrong

A prepare can be delayed, and arrive after its attempt has committed and been resolved. The range has no
record of it any more, prepares it again, finds it abandoned, hears "committed" from the anchor, and would
write it a second time: a counter would count twice, beneath reads already served. Keeping a record of every
resolved part would cost a row each. It is not needed: resolving raised the floor to the commit timestamp,
so the copy's vote is above it, and a commit is never below a vote that it counted. Such a part is dropped
(`TestDelayedPrepareAppliesNothing`).
