# Going on after a crash beside an absent node

The rule was modelled first, and then built as R14 to R16. It adds to [R6](vouching.md).

## The problem

B is absent, and A crashes and returns while C stays up. A's disk may be an old one, and to C this looks the same as having been cut off while A and B went on. So the range waits for B.
With a zone down, one crash among 24 nodes stopped 1,504 ranges. It also happens when B was stopped for maintenance.

C needs proof that no earlier run of A has formed a majority with B since C last had the whole log.

## The rule

A *seal* is made by the leader and the other replica, the *parties*, when both are vouched for. It names their incarnations and the absent replica. The leader offers it with the end of its log.
The follower *relies* on it once it has that log, and the leader once it hears so. A replica that relies on a seal, and has *endorsed* the other party's present incarnation, is decisive together with that one, though that is in doubt. Either may be the candidate.

| | B stopped cleanly | B is silent |
|---|---|---|
| What keeps B out | B. It stores a promise, and then sends its *farewell* | Each party has a *duty* to exchange no message of the range with B |
| Before the offer | The farewell has come, from B or from the other party | Two of three *keepers*, which are other nodes, have the seal in memory |
| To let B in | B needs *leave*: the same incarnations of A and C must answer two rounds of asking, one after the other | A party has the seal *lifted*, by the other party or by two keepers |
| A party stops relying | When it hears a later incarnation of B, so before it answers one | When it asks for a lifting, or is asked |
| To endorse A's incarnation | Nothing more | Two keepers, asked after C has heard that incarnation, say that the seal stands |
| Nodes needed | 3 | 6, or 9 with a zone down |

Every message of a party carries the seal that it relies on, so a restarted party has the duty before it can be vouched for. A clean stop saves its duties, since a voucher may end the next run's doubt.
Nothing else is stored. A keeper that has restarted knows no seal, so any number of keepers' disks may be put back.

## Why it is safe

1. Both parties were in the leader's term, and B was already out. So no later term had begun, and both had every entry that B could have helped to commit.
2. If A's disk is not old, A and C are an ordinary majority. So let it be old. Then B's is not, and B keeps its promise.
3. *Stopped:* between B's two rounds there was a moment when neither party relied on the farewell, so neither can have passed it on since. C relies on it, so B has not taken part.
4. *Silent:* a run of A works with B without C only once it is vouched for, and by then it has the duty. C relies on the seal, so it did not lift it. A lifting by two keepers
   ended before A's crash, and so before C asked. One of those two is among any two that answer, and it has lifted the seal or forgotten it.
5. So every majority from the seal until A's crash had C in it, and nothing that A has forgotten matters.

## The model

`test/sim/rules` has Raft under R6, with the real `lease.Decisive`, and the rule in `seal_test.go`. Nodes crash, stop and are cut off, also in one direction, and messages are lost, repeated and late.
One replica's disk is put back again and again, and it takes each of the three parts in turn. So are the keepers' disks. No write may be lost, no term may have two leaders, and a replica that endorses another must have all that this acknowledged without it.

Seeds 1 to 100,000 passed, with 1.7 million old disks and 29,000 elections under a seal. That is a search, and no exhaustive check. To see how deep it goes, each clause was left out in turn:

| Left out | Random seeds that fail, of 10,000 |
|---|---|
| Equal logs, before a farewell counts | 248 |
| Asking the keepers | 160 |
| Asking again for each incarnation | 145 |
| Saving duties at a clean stop | 9 |
| Keepers' forgetting at a restart | 4 |
| The promise | 1 |
| The second keeper of a lifting; carrying the seal; the second round of leave | 0 |

So each clause also has a written history that fails without it, and passes with it (`TestEachClauseOfTheSealIsNeeded`). A hole as deep as the last three could be left, and only the argument speaks against one.
`TestRangeServesAfterACrashBesideAnAbsentNode` has the parties crash in turn, four times.

The first random faults were independent of each other, and kept the range waiting nearly all the time. They found two of the nine flaws, once each in 500 seeds.
The first rule passed a farewell on only with an offer. A restarted party that became the leader then made no new seal, and the next crash waited.

**The model had a hole,** which came to light as the rule was built. A party that had given leave went on carrying the farewell, though the argument says that it does not. The other party could restart,
believe it again and make a seal, while B took part. None of the 100,000 seeds had found that. It is now one more clause with a written history.

## From the model to the nodes

The model has one range, no leases and no changes of replicas.

| Left out | Built | Not chosen |
|---|---|---|
| Leases | The holder drops B's backing, and a party relies only once it has granted the holder as high a ceiling as B had. The reports of a pair that was elected under a seal are then decisive (L9) | Waiting for B's support to lapse, which leaves 1.8 s after a stop uncovered |
| Changes of voters | They end reliance. A replica also endorses nobody while its log has one to apply, and the next seal needs an entry after the second step. The first rule [lost a write](../bugs/960-new-voter-led-around-a-seal.md), so these have a model of their own | Ending it at any new descriptor. A learner that takes minutes to fill would open a gap |
| Splits | The new range [inherits its parent's seal](../bugs/K33-crash-in-a-split.md), if that is older than the split, or else [the one before](../bugs/2120-seal-lost-in-a-split.md) | Only a seal of its own, which a crash could forestall |
| Later seals | An old seal ends once no range relies on it | Ending it after 2 s, which [stranded ranges that elected late](../bugs/2121-seal-ended-by-the-clock.md) |
| Many ranges | One seal for each holder's store, follower's store and absent store. A duty shuts B out of all the store's ranges | A duty for the ranges with both parties. After a crash a replica's applied descriptor may not list the other party |
| The promise, for many ranges | It names the peers that answered, and leave is kept for each set that gave it together. Heartbeats carry it, and both ends of a range heed it, since B's own descriptor may be stale and a leader's is at most one step behind | Leave from all peers before any range. One death during a maintenance would keep the node out of everything |
| More than two promised stores | A farewell that is passed on counts only between those two stores, as in the model | Believing it for all, which [lost a write](../bugs/590-farewell-from-a-third-store.md) |
| Late requests to a keeper | The keeper issues a ticket before the seal exists, so to lift is to forget | The model's record of ended seals, which could never be dropped |
| Messages that reach a later run | A farewell counts only for the incarnation that it names. A vote says where its sender's log ends, since the candidate that asked may have had more | |

A stop waits up to 2 s for its farewell to make seals. It costs no message while all nodes are there, and two atomic loads for each range message.

The argument takes a store's earlier run to have ended once a later one is heard. If a copy of a party or keeper starts while the original runs on out of reach, each can answer a different side, and the range can fork.
[K1](../bugs/K1-copy-beside-its-original.md) has the rules that were added against that. The model lacks them.

## Changes of voters

A and C have a seal against B, and D is to replace B. A duty keeps A from exchanging messages with B. Among three voters, that puts C in every majority, but a fourth can count both as their leader ([960](../bugs/960-new-voter-led-around-a-seal.md)). So there are two more rules.

1. A replica endorses nobody while its log has a change of voters that it has not applied, committed or not. The first step cannot commit without C, so C has it before D can lead.
2. After the second step, the next seal is offered only with a later entry. The voter that left may not know that this step has committed, and could still be elected by A and B, around a new seal of A and D.
   It steps down before it serves, but two logs could then differ under one term. Whoever lacks the later entry gets no vote, and whoever has it knows.

**Cost.** A crash during the change makes the range wait for B ([693](../bugs/693-crash-in-a-change-of-voters.md)). These rules make that time one round trip longer at each end.

**Why the seal cannot count.** It binds only its two parties. In a joint configuration a fourth replica can lead one of them and the absent one, and after the second step it makes a majority with one party alone.
The other party's log and the keepers' answers are the same whether or not that has happened. The model finds a history that loses a committed entry for each way of letting a seal count for longer:

| The seal counts | What is lost |
|---|---|
| Until the first step is known to have committed | What the incoming voter committed as leader. The nodes did this, and it was [bug 960](../bugs/960-new-voter-led-around-a-seal.md) |
| For its half of the joint configuration | What one party and the new voter committed after the second step |
| Again, as soon as the second step has applied | What the outgoing voter committed as leader |

`test/sim/rules/voters_test.go` visits every history of one move, with up to three terms, whole logs as messages, and one disk that is copied in the first term and put back. With the rule as built, none loses an entry.
Nor did any in a run with copies from all three terms, which had a million states.

**What is not shown.** That no other rule could be safe. These were weighed:

| Rule | Why not |
|---|---|
| All three that are present vote, and each is endorsed in each half that it shares with the absent one | It needs a seal with the learner beforehand, and the learner's word while the first step is not known to have committed. A restarted party can also be vouched for by the fourth, which does not tell it of its duty. That is a second protocol, for a few round trips |
| The joint configuration needs all three that are present | No seal is needed then. But if one of them dies, the range is lost though the absent one returns |
| No moves beside an absent node | Repairs and decommissions need them |

## What still waits

| Case | Why |
|---|---|
| A crashes before the seal is made, or A and C are both in doubt | Nobody relies on a seal |
| B's ranges take longer to elect or to make seals than [its stop waits](../bugs/751-stop-ended-before-its-seals.md), and A crashes meanwhile | Only a holder offers a seal |
| A crashes during a change of voters | A seal does not bind the fourth replica ([693](../bugs/693-crash-in-a-change-of-voters.md)) |
| B is silent, and under two keepers have stayed up | Nobody can be asked |
| B was stopped while A was silent, or while an earlier promise still bound it | It makes no promise to A, since it would then need A's leave. Keepers may still do |
| New: B is back and C is gone, while A reaches under two keepers | The seal cannot be lifted, and A works with B in no range |
| New: B is back from a clean stop, and cannot reach A or C | It has no leave. The range goes on if those two are in touch |

## Results

On simulated time, a write to all of 60 ranges ends within 5 s of each restart, beside a stopped node, a dead one and a dead zone (`TestCrashBeside...`).
With a keeper that confirms forgotten tickets and a promise that is not read back, planted together, at least three of the first 60 seeds from 3,000,001 fail.

Seed 3001017 once ended with two replicas that differed in their stored rows, at the same entry and state, though the clients' record passed. Twelve more runs of it passed, and the cause is not known.

The drills below ran as `test/faults --nodes 9 --zones 3 --drill NAME`, on three cores of a shared machine where the p99 of transactions was 0.1 to 0.5 s before any fault. No answer was wrong.

| Drill | The slowest request after the crash, s |
|---|---|
| `crash-beside-dead` | 4.1 |
| `crash-beside-zone` | 4.9 |
| `crash-beside-stopped` | 10.3. Some ranges seem to have waited for the stopped node. That led to [a fix](../bugs/471-slow-peers-missed-the-roll.md), but its drain had also left leases behind. A run after the fix took 3.1 |
