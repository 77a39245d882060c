# Rules for hedged reads, permits and five voters

## The problem

A dead or paused holder stops its ranges for 1.8 s. Through a kill and a pause on 12 nodes, reads had a p99.9 of 1,520 ms, and transactions of 1,630.
Three changes are planned: followers answer late reads, a short permit lets them replace a holder sooner, and some ranges get five voters.

All three change what a majority means, in the same packages. Their rules had only been argued, one at a time, and never with old disks.
So they are written here once, and `test/model` searches every history under them. The search found four holes in the arguments, marked **new** below.

## Options for the search

| Option | For | Against |
|---|---|---|
| [The search of real stores](search.md) | Runs the product | Needs the product first. It costs 90 ms a history, so it reaches two moves, and the holes here take 10 to 13 steps |
| Random seeds of a model | Any size | Seeds found none of four earlier bugs of this kind |
| A model in TLA+ or Promela | Good tools | One more language and tool in CI |
| **A search of a model in Go** | 130,000 to 300,000 states a second, and the shortest history for each hole | It can differ from the product, so each feature still needs the real search and its planted bugs |

## Hedged reads

| Rule | The shortest history without it |
|---|---|
| The follower asks a majority, itself included, after the read came. It applies up to the last write in the longest of their logs | A write commits on A and B. C answers without it |
| A replica in doubt takes no part | A and B commit. A is put back, asks C, and answers without it |
| A majority that has an entry durable, each while in that entry's term, may commit it without the leader | As in Raft's figure 8: a later leader overwrites an entry of an earlier term that a majority had |
| A holder reads below a write in flight only for a short time, and no follower shows that write within it | B shows the write. The holder then answers without it |
| **New.** A holder vouches only for a replica that has all that it had sent | B gets a write, and its acknowledgement is lost. A read agrees on it with B, and shows it. B is put back, and vouched for, since it has all that the holder knew it to have. B and C elect B, and the write is gone |

The last rule is needed because what a follower tells a reader is an acknowledgement that the holder never sees.
It was [built in a weaker form](hedged-reads.md#vouching), which the model now has.

## Permits

A holder serves only while a majority both supports it, for 1.8 s, and permits it, for tens of milliseconds. Both are between stores. A follower *revokes* one range: it ends its backing of that one, and its support goes on.

| Rule | The shortest history without it |
|---|---|
| A follower revokes only once its last permit has run out | The old holder answers after the new one has committed |
| Each permit lists the revocations that its holder has not acknowledged | The old holder wakes, gets a permit for the store's other ranges, and answers |
| Reads and early votes stay under the permits' ceiling, which is what followers report (L9) | The new holder starts beneath a read |
| **New.** Vouching needs permits too | B and C revoke, and elect C. B is put back. The old holder still has C's long support, so it vouches for B, and the two commit in the old term |
| **New.** A replica that is vouched for takes on its holder's ceiling | A and B allow a read. B is put back and vouched for. Its report now counts, and is beneath that read |

The plan had been to leave vouching and seals to the long promise. That is wrong: once a backing can end early, the long promise no longer shows that there is no later term.
So permits belong inside `lease.Cover`, where everything that relies on the lease gets them.

## Five voters

| Rule | The shortest history without it |
|---|---|
| Voters are decisive if they are a majority without the doubtful ones of any one zone | A, C and D commit. C and D, of one zone, are put back. B, C, D and E elect B, which lacks the write |
| **New.** A candidate counts a vote only while its voter cannot have restarted | B votes for C. A and D get a write. B is put back, and A vouches for it, with the lease of A, D and E. B acknowledges the write, which commits. E then votes for C, which wins with B's forgotten vote, and lacks the write |

The first rule was expected. The second needs only **one** old disk. With three voters it cannot happen, since the forgotten vote had already made a majority, and the holder has no lease to vouch with.
So a ballot of five checks the support's epoch for all votes, when the last one arrives. That needs a holder to wait 1.8 s before it vouches for a restarted store, which [had to be added](five-voters.md).

With zones of 2, 2 and 1, a power cut after which one node stays dead leaves four voters in doubt, two of them in one zone. Those wait. In five zones they do not.

## Results

```sh
go test ./test/model -v                      # the small scenes
go test ./test/model -v -large -timeout 0    # all
```

Every scene has permits. A restart may be from an old disk. No history broke a promise.

| Voters | Campaigns | Restarts | With | States | In CI |
|---|---|---|---|---|---|
| 3 | 0 | 1 | Hedged reads | 75,332 | Yes |
| 3 | 1 | 0 | Hedged reads | 4,624,568 | |
| 3 | 1 | 1 | Hedged reads | 111,313,645 | |
| 3 | 1 | 2 | Ceilings | 713,892 | Yes |
| 3 | 2 | 1 | | 575,250 | Yes |
| 5 | 0 | 1 | Hedged reads | 3,078,618 | |
| 5 | 1 | 0 | Ceilings | 1,117,079 | |
| 5 | 1 | 1 | | 1,460,174 | |
| 5, in three zones | 1 | 2, both from old disks of one zone | | 14,882,399 | |

Two larger scenes of five voters were stopped after 20 minutes, unfinished and with nothing found: hedged reads beside a campaign, and the last row with plain restarts too.

Without any one rule the search finds the history that is given beside it. The exception is Raft's rule on terms, which takes three campaigns to show.

## Wrong guesses

- The first model lost a write with three voters, under today's rules. It had left out that a vote in doubt counts only in a campaign that began after its sender's start, which the product does check.
- Searching nearest first ran out of 22 GB on the large scenes, in states that were waiting. Those scenes now go deepest first.
- The rule for vouching was expected to show as a stale read. It shows sooner, as a lost write.

## What the model leaves out

- Seals, farewells, vouchers, handoffs, splits, merges and changes of voters. [The search of real stores](permits.md#tests) has those, with permits.
- Appends that bring only a part of a leader's log.
- Parts, imports and timestamps. There is one key, each holder writes it once, and ceilings have two values.
- A lost disk, and a disk that goes back to any other moment than the start. A later copy has forgotten less.
- Clocks that break P5's assumption, and all questions of progress: budgets, flapping, and what a starved cluster does.
