# A cut and its end, under load

## The problem

With [permits](permits.md) and [hedged reads](hedged-reads.md), the main job still had calls of 1 to 2 s, and [a p99 of 78 and 228 ms](../measurements/permits-and-hedges.md) against 10 and 50.
A build that noted each step of every lease, each slow call's hops and each long iteration of a loop ran the job on a quiet machine. The same faults then ran on simulated time, with 12 ranges that each move 17 times a second.

## Calls of a second or two

| Bug | What happened | Fix |
|---|---|---|
| 2720 | A store that returns campaigns in all its ranges. Its poll reached the heir of a handoff between the two others. Refusing it started etcd's Raft, which forgot the succession, and the range waited 1 s | An heir drops what Raft would only refuse |
| 2721 | A new holder compared its followers' logs with the end of its own at the last tick, which was zero. It handed on to one that lacked 74 entries: 1 s | An heir must have acknowledged an entry of the term. A holder whose heir shows a shorter log campaigns at once |
| 2722 | A node that had handed off told its callers so, and they left their commits with it. If it was then cut off, it kept them for 0.5 s, or 1 s as their coordinator | It gives them up once it finds the others silent, and so does the client |
| 2730 | Such a node coordinated a commit with a part in another range of its own, whose lease it kept. Nothing showed the client that it was failing: 2 s, in 2 of 90 seeds | The client leaves it a commit for 150 ms, or for 24 usual answers' time |
| 2731 | Amid a handoff, a coordinator asked the third replica, which had just been cut off: 0.45 s, in 1 of 90 seeds | A node leaves a follower that its store finds silent |
| | A candidate that had missed the last holder's claim reported its support's ceiling: 1.7 s | A replica that skips a term has allowed it nothing |
| | A replica that was cut off, or had just returned, kept calls for 250 ms | The first refuses them at once, and the second after 40 ms |
| | The old holder fell silent between its order and its vote, and no caller named it | The two parties to a handoff watch each other while a request waits |

Four of the six first runs had a call of 2 s at the cut. It was not reproduced, so which fix ended it is not known. None of six later runs had one.

## The load of a failover

Slow calls in the cut's first second, of about 214,000 reads and 16,000 transactions. These runs were shorter than the main job, and had the notes' cost.

| Build | Reads over 10 ms | Transactions over 50 ms | Whole run's p99, ms |
|---|---|---|---|
| Before | 17,459; 21,870; 107,972 | 3,673; 4,394; 12,120 | 9.8 / 51; 9.5 / 47; 16 / 149 |
| Before, without hedges | 8,661; 8,990; 5,280 | 1,786; 1,600; 1,128 | 9.0 / 37; 9.4 / 39; 8.7 / 35 |
| After | 40,678†; 8,303; 9,703 | 4,890†; 1,629; 1,428 | 12.6 / 65†; 9.8 / 39; 9.7 / 41 |

† The host took 0.2 of a core on average, and 0.05 in the other two.

**So hedges did deepen the cut.** They run on the loops that hold the elections. Once commits take over 25 ms, reads of hot keys wait for them (H4), and are hedged too. These changes were measured only together:

- Stores tell each other, in their permits' notes, how long events wait for their loops or their log: their *backlog*.
- A store with a backlog of 10 ms declines hedges, and gets no lease that another could take. Catching up then goes at a quarter of its rate.
- An urgent event searched the whole inbox, and had a sync and packets of its own. It now searches only if its range has something there, and a crowded loop sends at once only every millisecond.
- Raft read up to 8 MiB of single entries for a returning follower in one step. It now reads 2,048 at most.

A busy range's handoff is now urgent from its start, so that its two votes sync side by side. That came after these runs, and was not measured alone.

## The main job

`cfff13fe`, which also has other work on CPU and on clients' backlogs, took turns with `7f87533c`. No request failed, and no answer was wrong. Cells are p99 / p99.9 / slowest in ms.
`7f87533c` reports its 20 s of faults only apart, so its cells have those, and not the whole run.

| Build | Cores that the host took | Per core-second | Reads | Transactions | Calm p99 |
|---|---|---|---|---|---|
| `7f87533c` | 0.38 | 40,740 | 1,589 / 2,392 / 2,933 | 1,925 / 2,556 / 2,900 | 9.3; 36 |
| Now | 0.07 | 45,606 | **9.0** / 18 / 115 | **36** / 91 / 502 | 8.9; 34 |
| `7f87533c` | 0.03 | 43,113 | 1,581 / 2,130 / 3,129 | 1,991 / 2,327 / 2,966 | 8.5; 33 |
| Now | 0.02 | 45,096 | 16.5 / 274 / 655 | 108 / 406 / 1,012 | 28; 143 |
| `7f87533c` | 0.01 | 45,043 | 1,352 / 2,015 / 3,916 | 1,778 / 2,097 / 3,916 | 8.4; 32 |
| Now | 0.01 | 46,177 | **8.8** / 18 / 115 | **35** / 91 / 212 | 8.6; 32 |

**The limits held in two runs, where the target is three.** The second run's reads had a p99 of 492 ms in the second before the cut, at about the end of the import that commits. That was not traced.
Nor were its call of 1 s in the cut's second, and the first run's calls of 0.5 s. Such calls were later found to be [bug 3020](../bugs/3020-false-alarms-used-up-inquiries.md), and [nine more runs](../measurements/permits-and-hedges.md#later-runs) followed.

## Stores that are half there

Simulated time, until a write succeeds.

| Fault | Before | Now | How |
|---|---|---|---|
| The holder can send but not receive | 2 s | Under 0.25 s | It says so in its notes, and followers then neither hear nor permit it |
| Its disk stalls | 2 s | Under 0.3 s | It steps down once the followers have had an entry for 150 ms, unless their disks are often slow too |
| A loop makes no step, as when its engine has no room | As long as that lasts | Under 0.5 s | After 250 ms it says the same as a deaf one, and sends callers away |
| One client cannot reach it | 0.4 s | 0.1 s | After 80 ms the client asks it through another node. One that is merely behind does not answer that either |
| The only other voter takes 100 ms for each message ([2401](../bugs/2401-quick-store-floods-a-starved-voter.md)) | No end | 2 minutes for 150 ranges | Repeats wait out the voter's backlog, and there are two turns to campaign in place of 32 |

A deaf holder could have stepped down by itself, with no new field. But it cannot tell its deafness from two frozen followers, of which one may be in doubt and unable to elect.

A stuck holder gives up its reads too, so it asks to be replaced only if all its peers are there and none has a backlog of 125 ms. It goes by the time since a loop's last step, and not by its backlog.
All stores of a starved cluster have a backlog, and a slow store that is a range's only other voter must not count as silent. A caller whose commit is already there needs an inquiry to leave, which may take a second.

## Wrong guesses

- **The second at a cut's end was a handoff to the returning node.** That exists, as bug 2721. Both that were traced in the main job were between the two other nodes.
- **Slower repeats would end bug 2401.** The first 150 polls were enough: their acknowledgements held up the log's thread, and all support lapsed. Turns that came back with each timely election were not enough either.
- **A holder whose entries get nowhere is the one at fault.** With both followers' disks full it counted as slow for a minute (bug 2723). Their backlogs now excuse it.

## What stands in the way

- **The calm seconds alone have a p99 of 8.6 to 9.7 ms,** so a little theft by the host breaks the limit. By estimate, most of their slow reads meet a handoff: 2,000 a second do, and one takes 8 ms.
- Followers still read for hedges on their loops, which is most of the loops' 50 to 80 ms at a cut.
- A node votes only 1.8 s after its restart. It could sooner for a holder that has vouched for it, but that holder may still rest on a permit of the earlier run.
- A thin client's transaction [waits for a second](../bugs/2967-thin-transaction-at-a-frozen-node.md) if its own node is silent.
