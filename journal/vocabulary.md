# One word for one thing

A model that was new to the project met words with up to five meanings, and others that said nothing. Older files of this journal still use them.
[The glossary](../docs/reference/glossary.md) has the terms that stayed.

Where users see a word, in a command, a JSON field or a format, that meaning kept it, and the others had to move. Plain English
stayed too: callers still take turns at a lock, and a request still makes a round trip.

| Was | Is |
|---|---|
| Mark | A range's *high-water mark*; a row's *import tag*; a peer's *seen position*; a link's *head marker*; a store's *owner label*; a *bar* in the console |
| Survey | Only that of `recover`. Asking every range is `visitRanges` |
| Round | Only that of the fault suite. A router's *flush*; a call's *pass* over the replicas; a loop's *outgoing* messages; gossip's *exchange interval*; one *plan* of the balancer; a *cycle* of maintenance |
| Turn | An event loop's *iteration*; a count of *tries* |
| Part | Only a transaction's. An import has *partitions* |
| Life | Only the number of a node's store. One run of a store is an *incarnation* |
| Ledger | Only the workload. Imports' outcomes are in the *import status table* |
| Main job | The [ledger workload](../internal/programs/workload/README.md) with lease moves, imports, backups and faults all running |
| Seal | Only the agreement to keep an absent store out. A backup's file is *wrapped*; a chain whose signing key is lost is *keyless*; a standby's time is *complete* |
| Replay | In the manual, only a transaction's. A standby *mirrors* versions |
| Clear | Only to remove rows. A party to a seal *endorses* the other's restart |
| Errand, atlas, annex | A holder's background *task*; the *key map* of a store's replicas; a log entry's *side file* |
| Course, tour, scout, roster | A call's *picker* of replicas; a *walk* over a span; a *search* for a holder; a client's *node list* |
| Lobby, front, door, desk, letter | A node that is *joining*; the *shared listener* and one *server's listener*; an *inline reader*; an *envelope* |
| Scope | The keys that a link or a feed covers. A certificate has a *remit*. *Grant* was tried first, but support and locks are granted |
| Checkpoint | In the manual, only the log's. A feed in Python or Java yields a `ResumePoint` |
| Witness | What a range does with a link, as the manifest's field has it. A clock is judged by *referees*; refusals go to a *reporter*; a test's import has a *sentinel* row |
| Vouch | Only to end a restarted replica's doubt. A head *proves* links; an authority *certifies*; an early vote has a *limit* |
| Receipt | Only a range's record of a commit under an own ID. An export answers with *tiles*; messages wait for the log in a *deferral*; feeds of protocol 4 had *position records* |
| Run | In the architecture, only a transaction's. A store has *incarnations* |
| `State.KnownFrom` | `LostUntil` for a recovery, and `RestoredUntil` for a restore or a takeover |

*Event* is the cluster's. Two released uses stay: Go's `Event`, which the manual calls a feed's *step*, and the shipments' events that are the workload's sample data.

Old words remain where a name may not change: the manifest's fields `ledger` and `ledger_as_of`, the suffix `.annex`, protocol 4's tables `receipts` and `receipts_swept`, and the
names of probes, which are a metric's labels.

"Import table" was the first choice for the import ledger, but an import's table is already a file of sorted rows. "Transaction status
table" is the field's name for the same thing, so it became the import status table.

Identifiers were renamed by a small program on `go/types`, which also reported where a new name would shadow another. Planted bugs are
edits of the source as text, so each rename was followed by a check that they all still compile.
