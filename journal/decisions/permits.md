# Permits: replacing a silent holder in tens of milliseconds

## The problem

A killed, paused or cut-off holder stopped its ranges' writes for the 1.8 s of its followers' support. Through a kill and a pause on 12 nodes, transactions had a p99.9 of 1,720 ms, against a target of 100.
[The rules](slow-machines.md#permits) were searched in a model first. They are L11 to L14 of [the architecture](../../internal/ranges/lease/doc.go). This entry has what building them added, and [another](leaving-a-silent-node.md) has the callers' side.

## Results

`bench slow --nodes 6 --handles 24 --duration 20s`, with the setting on and off side by side, and hedged reads in both. All of it shared four cores of a crowded machine, so these are starved runs, and single ones.
Cells are the transactions' p99 / p99.9 / slowest, in ms.

| Phase | Cores that the host took, of 32 | Off | On |
|---|---|---|---|
| `kill+pause`, first version | 0.6 | 1,417 / 1,827 / 1,917 | 27 / 67 / 143 |
| `calm`, first version | 3.8 | 132 / 179 / 268 | 146 / 218 / 561 |
| `kill+pause` | 1.6 | 1,483 / 1,851 / 1,942 | 103 / 152 / 210 |
| `one` | 1.4 | 244 / 387 / 430 | 119 / 242 / 305 |
| `calm` | 1.4 | 102 / 184 / 214 | 99 / 137 / 156 |

When calm, the first version took 9% more of the nodes' CPU, and the last 5%: 346 µs a request against 330. The target is 3%. On 30 machines at 1.7 million requests a second, where permits ride, nodes took 56 cores against 55.
[There](../measurements/where-the-time-goes.md), the slowest write through a pause fell from 2.1 s to 0.11, and through a kill from 2.3 s to 0.35.

## Options

| Option | |
|---|---|
| Shorten the support to 60 ms | A prototype had a p99 of 20 ms on a quiet machine, and of 2 to 3 s on a starved one. Each lapse ends an epoch, and with it every lease of that store |
| A majority confirms every read | Each pays a round trip, and followers must still wait to tell silence |
| **A permit beside the support** | A lapse costs the next request one round trip, and ends nothing |
| Every packet of a follower extends its permit, unasked | It would halve the lapses at a light load. But a follower goes on sending to a dead holder, so each failover would begin 20 ms later. Not built |
| Fail over all of a silent store's ranges | Thousands of elections for a freeze of 100 ms, with the wanted ones among them. Not built |

## How long a permit is

The floor of a failover is the rest of the permit, four round trips and three syncs. In simulated time, with round trips of 0.2 ms, the election takes 1 to 2 ms of that.

| Length | What happened |
|---|---|
| 60 ms, renewed in its last third | At 280 requests a second for each node, 33 requests a second needed packets of their own |
| **55 ms, and up to 25 more where packets are rare,** renewed in its last 10 | 16 a second. A busy pair, which has no such cost, keeps the short one |
| Six round trips, if that is longer | It counts the shorter of the last two, or a node that has just thawed would ask for a long permit and then freeze again |
| And the longest such trip, fading over seconds, up to 300 ms | For starved stores, whose trips vary widely. Its gain was not measured alone |

A permit's ceiling ends with it, so an early vote (X11) has tens of milliseconds in place of 500. A part with less than 30 left waits until it is durable.

## Who is silent

No safety rests on this, only calm.

| Rule | Without it |
|---|---|
| A caller must be waiting, and two followers must agree. The candidate polls while it still backs the holder | One bad link moves leases |
| Only time in which the follower itself ran counts, in looks of 4 ms | A follower that thaws blames the holder, whose packets wait in its socket |
| After a gap in all that a store hears, the others have one look to arrive | When all links stalled together, polls overtook the holders' packets: 10 backings were revoked in 20 stalls |
| A store that was heard in the last 10 ms is not hailed, and the other followers are told only after one look | Callers' inquiries on a noisy machine cost five packets each, and about 4% of the nodes' CPU |
| Of two polls that cross, the longer log wins, and then a fixed order | A split vote costs 120 ms and more |
| A voter watches its candidate | If that freezes too, the range waits 360 ms |
| A voter that could report only its support's ceiling refuses | A freeze of 100 ms would become a wait of 1.8 s for the floor |

A node that loses leases so four times in 10 s, and twice as often as most peers, [counts as slow](../../internal/placement/README.md). Its probation doubles each time.

## What went wrong

| How it showed | Cause | Fix |
|---|---|---|
| A holder whose entries got nowhere never gave way | Its permits went by the same dead connection, so it proposed nothing | A request that goes unanswered is repeated with the heartbeats |
| A returned store stayed in doubt in its last splits | An idle holder has no permit, so its first claim vouched for nothing, and that is the claim which is kept | Such a claim waits up to 50 ms for a permit |
| Old outcomes never expired in an idle range | Upkeep tried once, and took the lapse for a lost lease | It waits, as requests do |
| A call that had waited 250 ms for a lock was sent away | The same mistake | The same |
| 7 of the first 20 seeds never turned healthy | Ordinary campaigns kept the mark of a failed poll, which a voter in doubt refuses | A campaign clears it |
| 2 of 926 seeds kept a follower out of its quorum | A revocation was final for the term, but was forgotten with its epoch before the holder heard of it | The follower may back the lease anew, as in the model |
| A few requests of the main job still waited 1.75 s | The holder died between a handoff's order and its vote | Any replica that knows no other holder ousts. A test loses either store after each message |

## Tests

| | |
|---|---|
| [The search of real stores](search.md) | One more ending, in which an ousted holder meets the old disk. With `-search-permits`, all histories of one move have permits, seals included. No loss |
| Seeds | About 2,500 with permits gave no wrong answer. The first 926 had the two stalls above, and the rest none. All but 60 ran before the last changes to lengths and watches |
| `TestReadsMissNoWriteWhileHoldersAreOusted` | Short cuts amid clock jumps, lost votes, handoffs, splits, restarts and old disks. 100 seeds, with 521,720 reads, gave no wrong answer. `-permit-seeds` plays more than the default |
| The fault suite | Two runs of four minutes, with no violation |
| 14 planted bugs | All caught |

Seals needed no new rule. The follower that takes one checks that it still backs the holder, and it cannot revoke without the store that is sealed out.

## What stands in the way

- A replica in doubt takes no part, so a holder that dies within seconds of another node's restart takes 1.8 s. A holder also needs a live follower's permit to vouch, where it could use a dead one's support for 1.8 s.
- An idle store's first request waits for a round trip, however far its peers are.
- With five voters, two followers' agreement revokes, though a third may still refuse. The holder then steps down, and an ordinary election follows.

## Two doubts about L14

Both came from reading the code, and both were gaps in the rule. Neither was shown as a wrong answer. Each has a test of the report and a planted bug.

| Gap | Now |
|---|---|
| A replica on an old disk that is vouched for while its own term is higher does not back its voucher, and so never noted that one's ceiling | It notes the ceiling when it is vouched for, and reports no less on that lease, as in the model |
| A claim that arrives after a follower's clean restart misses the permits that the earlier run gave after it was sent | A revocation reports no less than the ceilings of ended epochs of support, which are on disk and bound every permit. After the 1.8 s before it may vote, those lie in the past |
