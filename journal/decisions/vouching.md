# Who vouches for a restarted disk

## The problem

The [check of old disks](liveness.md#old-disks) asks a peer whether it remembers more than the disk holds. That finds most old disks, and cannot
be made to find all: a peer that was down or cut off heard nothing, a peer that crashes forgets its last 250 ms, and nobody hears a leader's last sync.
So safety must not rest on it. The rule that is in force is R6, argued in [architecture.md](../../internal/ranges/lease/doc.go).

## The options

| Rule: a restarted replica counts once | Safe against one old disk | Needs an operator after |
|---|---|---|
| A majority has checked it | No | Nothing |
| That, or a *witness* has: a replica that stayed up and heard it until it stopped. This was `6de72b7` | No: [4](../bugs/004-old-disk-and-crash.md), [5](../bugs/005-cut-off-witness.md), [8](../bugs/008-old-disk-with-no-replicas.md), [10](../bugs/010-last-frame.md) | A power cut that a node does not return from |
| All other replicas have checked it | No: 4 and 10 | Any restart beside a dead node |
| That, and it votes only for a log as long as each of theirs | Yes. It needs a new exchange of terms and logs, and a rule for learners' logs | The same |
| **A holder that serves vouches for it. Until then an election needs all three votes** | Yes. A vote already says "your log is as long as mine, and your term is new" | The same |
| **That, or a clean stop has named one voucher** | Yes | A crash beside a dead node |

## Why this rule alone must wait after a crash beside a dead node

A crashes and returns, C stayed up, and B has long been silent. Now let B return just after A's disk was copied, while C is cut off from both.
A and B acknowledge a write and crash, and A starts from the copy. Both A's disk and all that C has heard are the same in the two histories.
[Seals](second-crash.md) tell them apart, and lift most of the first wait below.

## What it costs

| Case | `6de72b7` | Now |
|---|---|---|
| A node crashes while another of the range is dead | Goes on | Waits for the dead one, or for `node abandon` |
| A node is stopped while all are well, and another dies before it is back | Goes on | The same wait |
| A node is stopped beside a dead one | Goes on | Goes on, once its voucher has answered. The stop takes 250 ms longer |
| A node returns from a power cut with an empty disk | Goes on | Waits for `node abandon` |
| After a power cut, a node is back but cannot write, or has the longest log and a wrong clock | May go on | Its ranges wait until that is mended |

## What is easy to miss

| Hole | Closed by |
|---|---|
| The leader that all three elected dies before it has passed on what the old disk lacks | Its voters may follow it, but stay in doubt until it serves |
| An old disk acknowledges a deposed leader, having forgotten its vote for the next | A replica in doubt follows only a term that it voted for in this run |
| B votes for L, then wins the next term with A's vote. A forgets that, and gets L's late request | A vote in doubt counts only if the campaign began after the candidate met that incarnation |
| An old disk reports too low a ceiling, and a write lands beneath a read | Reports are weighed as votes are |
| A replica is vouched for, and replays a split whose new range it has voted in before | Only a split beyond the end of the holder's log is inherited |
| A replica skips a split, and its holder dies | A range that starts inside one that was known in this run, with a later generation, is new |
| The longest log is on a replica that takes itself for a learner | Requests for votes name the last applied entry, as refusals do |
| A stale descriptor lists a node that was since decommissioned, and the other two elect without it | Only a replaced or abandoned store is excused |
| A disk is copied after its voucher has answered, but before that is noted | The voucher speaks only for the run that directly follows the stop. The duty to ask it lasts until it has answered |
| A stop names a voucher for each range, and a holder vouches without it after a change of replicas | One voucher for the whole store. Only all of the peers that a replica had at the stop [can stand in for it](../bugs/1400-missing-voucher-stops-ranges.md) |
| `6de72b7` takes a vote in doubt for a sure one | It is given none. In a range with such a replica, the checks of all the others vouch, so 4 and 10 remain until the upgrade is done |

## Going on without a node

The first design only stopped the waiting. But the operator may be wrong. The absent node would then return with other entries under the
same terms. So `node abandon` ends that node's life, as `recover` does. It is a record in the member
table, which needs no range, spreads by gossip and is saved. The price is that a node which returns after all fills up afresh.

A node that crashed just after a change of replicas does not know that it ended, and `abandon` was once refused for a range that could go on.
So for that command a joint configuration counts as one set.

## Finding a range that went back

After `node abandon` a range may have gone back in generation and term, so its lost routes would win in every table ([961](../bugs/961-lost-routes-hid-a-range.md)).

Every 5 s a store compares the ranges that it holds with its node's table. If a route hides one, the range leaps 2³² generations past that, as a recovered range does. Tables compare terms only between generations with no leap between them, which also mends the holders' hints after `recover`.
A range does not leap past a route whose majority could be up on other stores. That one may have the later writes, and a leap would have its replicas removed as leftovers. A learner's store counts as one that may serve that route ([1002](../bugs/1002-leap-past-a-served-route.md)).

| Not taken | Why |
|---|---|
| A node takes a holder's word over a higher generation | Its neighbours' tables bring the lost route back |
| A leap at the election | A range cannot tell then that it has gone back, and nearly all that wait for an operator have not |
