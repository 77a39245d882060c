# 1720. A merge that could not succeed was tried twenty times

**Found by** the tester of the clients, in a record of requests.

**How it showed.** On a healthy but busy cluster, `range merge` gave no answer in 5 s. In one record, 21 of 176 merges ran out of time.

**Cause.** A build that logged each step showed no step that hung. An undecided import failed a merge only at its last step, after the right range had been frozen.
The caller took each refusal for a race, and tried twenty times. That is a second on an idle cluster, and over five on a busy one. Each try held up both ranges' requests.

**Fix.** Either range refuses for its import before anything is frozen. A merge that has been refused three times, for whatever reason, is tried for 1.5 s at most.

**Cost.** On a busy cluster, a merge is refused that a later try might have made. Bringing the two ranges' replicas together still takes as long as their copies do.

**Tests.** `TestMergeThatAnImportDoomsFreezesNothing`, `TestMergeThatKeepsBeingGivenUpIsSoonRefused`.
