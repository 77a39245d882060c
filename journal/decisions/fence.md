# The fence and the switch

**Problem.** A promotion did not touch the primary. In the runbook's planned switch, one writer that nobody had stopped lost 402 of 563 acknowledged writes.
An earlier entry ([K10](../bugs/K10-old-primary-takes-writes.md)) held that no fence is safe, since a drill and a takeover were one command. They are now three, and the unnamed one is refused beside a primary that lives.

## How the two speak

| Option | Outcome |
|---|---|
| The standby calls the primary | Not built. It needs a route and a certificate between the sites, which a standby does without, and does not help when the primary is down |
| A lease that the primary renews in the storage | Not built. It is the only whole fence, but every outage of the storage would stop the ledger |
| A file for each side, overwritten | Given up on paper. A primary that tires of a switch and a standby that finishes it can each miss the other's write |
| **Numbered files, by put-if-absent** | Chosen. The place after the primary's offer goes to the fence or to the call-off, never both. Several standbys, repeats and a job's earlier owner fall under the same rule. Backups already refuse a server whose put-if-absent is not atomic |

The primary shows that it lives by answering, and not by a heartbeat. So no clock of one site is held against the other's, and an idle primary writes nothing.
Three nodes look, with two GETs each a second, whatever the cluster's size. One of the three is each other node in turn ([2302](../bugs/2302-first-nodes-could-not-look.md)). With one looker, its death would pass for the primary's. The price is 5 s more for a takeover.

The files lie under `fence/`, since the manual lets a standby's credentials write `pins/` and nothing else. They are not signed: a standby has no key, and
the stop can be undone, while whoever can write the rest of the URL can delete the chain. In an encrypted backup they need its key.

## How the primary stops

| Option | Outcome |
|---|---|
| A flag in the policy alone | Not enough. A node that gossip has not reached can take a lease and commit after the last link. Waiting for all members would let one dead node bar a switch |
| A flag in each range alone | Not enough. A range that is down misses it, and lifting takes a second pass |
| **Both** | Chosen. A range stores when the stop began. The policy says up to when stops are lifted, so a node that is behind errs towards refusing |

Only what can begin a commit is refused. Parts and imports that are decided still apply, and the request that stops a range waits for them. The last link must end at or above
every range's answer, so its being whole rests on no clock. The refusal comes after the look-up of an outcome, so a repeat still gets its first answer.
A recovery's own writes must pass, or a fenced cluster could never be read again. They are anchored in the cluster's tables, which no caller can do.

The standby first has the primary make ordinary links until one is applied within 2 s. Otherwise an hourly schedule would stop the writes for an hour's worth of export.
In the simulator, with three nodes on each side and four writers, the writes stop for 0.66 s. With real processes on four shared cores and three writers that turn to the standby
when refused, three runs stopped them for 0.58 to 0.61 s, and lost none of 1,238. The command took 1.4 to 1.6 s. Large clusters are unmeasured; the stop costs a log entry in each range.

A backup of some keys cannot switch, since the stop is of all keys. A stop by span would need a check of each key, and of own IDs, which belong to no span. Its takeover fences the whole primary, which `standby unfence` undoes.

## Beside the last release

Its primary neither answers nor looks, so each link now says whether its cluster heeds fences, and without that a takeover needs `--unfenced`. `backup release` leaves a note for the same reason.
Its standby refuses any field that it does not know. The first version of the client stated no mode for a takeover, and so such a standby promoted unasked, while `--unfenced` was refused.
The client now always states one, and leaves it out only for an order that wants no fence. An earlier client at an earlier standby still promotes unasked: its note looks the same after a drill, so no primary stops for it.

## What no program can check

**A primary that cannot reach the storage takes writes after a takeover, until it can.** Take two runs in which all its calls to the storage fail from some moment on. In one the storage is down, and nobody is promoted.
In the other only its route is, and the standby has left a fence. The two clusters share nothing else, so the primary gets the same inputs in both, and does the same.
An outage of the storage must stop no primary, so it writes in the first, and thus in the second. The standby cannot tell it from a dead one, by the same argument.
This covers a start, at which it waits 3 s for the storage.

The same holds for disks that are put back to before the first backup to the URL, which name no place to look, and for two standbys of a dead primary at two URLs, which share no file.

**Tests.** `test/sim/switch_test.go` has writers that never stop on both clusters, and five faults at each of seven steps. `TestPrimarysRule` has the rule as a table.

## An order is good for one attempt

**Problem.** Testers lost acknowledged writes in a switch in four ways ([4002](../bugs/4002-switch-takes-old-offer.md), [4003](../bugs/4003-standby-promotes-itself.md)).
The design above kept nothing but the words, so that any owner or repeat could go on from the last. But `standby unfence` works without the storage, so a word can be untrue while it is still the last.

### What ends an order

| Option | Outcome |
|---|---|
| Use only words with the order's number | Not enough. A standby that returns has the same order. And an order that has given way is stored again under its number, so each storing draws an ID of its own |
| A fixed deadline | Not built. A standby that is far behind needs hours, and a deadline of hours ends nothing |
| **A deadline of 20 s that the caller's repeats put off, and the run** | Chosen. Clients of all releases already repeat the order every 50 ms |

While an order has had no answer, the state is `promoting`. So `following` is a condition for `unfence` that an operator can check, and it rests on no clock.

### After an earlier fence

| Option | Outcome |
|---|---|
| The standby takes its fence back, or asks afresh | Unsafe. An earlier owner of the job can do that after the promotion, and hide the fence from a primary that has yet to see it. The search finds that |
| Refuse until the primary is unfenced | Not built. A repeat would fail for most of the time that a switch stops the writes |
| **Say the fence again, as a question** | Chosen. Every release reads it as a fence. The primary stores the question in its policy before it answers, so a node that is cut off confirms nothing |

### When it is decided

The job saves that it follows no further, and half a second later opens the first range. That opening needs an order that is still good. Otherwise the standby waits, and a later order starts afresh with the primary.
It cannot go back to following by itself, since its ranges have left that state. A drill and a rejoin take it there.

A standby that is lost just after the opening looks the same from outside as one lost just before. No program can close that, so the manual has such a standby kept from its clients.

### The search

`fence/rule.go` and `fence/attempt.go` do no I/O. `fence/search_test.go` visits 2 million worlds of them in 6 s: up to three orders, two faults, one `unfence`, and two standbys.
It finds each of nine flaws, of which six are the release's. It also found one in the first draft: a new owner opened on its predecessor's fence without having applied up to it.
The loops around the two rules are modelled by hand, and the simulator tests those.

### Beside the last release

Its standby uses any old word, so an upgraded primary declines its switch, and takes back none of its fences. Its primary confirms no fence, so a switch after a broken one is refused there.
A standby leaves no fence until its own upgrade is finished, since an earlier node could come to own the job.
