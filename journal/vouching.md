# Who vouches for a restarted disk

## The problem

The [check of old disks](liveness.md#old-disks) asks a peer whether it remembers more than the disk holds. A peer that was down
remembers nothing. So an old disk, started beside such a peer while the third node was off, passed the check of a majority. With three
processes and default settings, a read then missed an acknowledged write, the range took a second history, and it stayed broken once the third node was back.

## The options

Only the third was built. The others were reasoned about.

| Rule: a restarted replica counts once | Safe against one old disk | Needs an operator after |
|---|---|---|
| A majority has checked it | No | Nothing |
| All other replicas have checked it | Yes | Any restart beside a dead node |
| That, or a *witness* has: a replica that stayed up and heard it until it stopped | Yes, but for the limit below | A power cut that a node does not return from |
| The same, but only one of two witnesses may speak alone | Yes | Also half the cases of "one node stops, another dies, the first returns" |

The limit: to a peer that stays up, "both others stopped" and "I was cut off" look the same. If it is cut off just as the disk is copied,
it vouches for that copy. That takes a partition timed to within a second, an old disk and a dead node together. The fourth rule would close it, and
make an ordinary outage wait for a person.

## What is easy to miss

| Hole | Closed by |
|---|---|
| A peer stayed up, but was cut off | A disk counts its ticks. A witness must have heard all but the last three. Ticks rather than time, so that a slow disk is no gap |
| A peer stayed up, but was paused, and then read the last heartbeats from a buffer | After a stall, only an answer to a later request renews its watch |
| An old disk waits, restarts, and now has a witness of that second stop | The disk records the last run in which all its replicas counted. A watch must reach back that far |
| The engine's descriptor is older than the log's | A replica is judged only once it has replayed what it knows to be committed. Learners are asked too |
| The descriptor names a node that has since left the range, and died | A holder that serves without the replica vouches for it, in its claim |
| The node that knows returns, the old disk retires, and all wait for that one's check | Nobody waits for a disk that is known to be old. Answers pass the news on |
| A node returns from the power cut with no disk, and its new life needs a range that waits for it | Its request to join does what the operator's command would |

Withholding support or messages from the whole store would have been less code, but the answer differs from range to range.
A replica that does not count simply takes no Raft message and no claim, which is one atomic load once it does.

## Going on without a node

The first design only stopped the waiting. But the operator may be wrong. The absent node would then return with other entries under the
same terms, which is the broken cluster that we began with. So `node abandon` ends that node's life, as `recover` does. It is a record in the member
table, which needs no range, spreads by gossip and is saved. Nobody waits for a superseded store, and `recover` needed no change.
The price is that a node which returns after all fills up afresh.

## Wrong guesses

- *The old check by a majority could stay beside the new rule.* It adds nothing, and it can keep a replica from voting that still believes in a joint configuration. It is gone.
- *Each node can tell from its descriptors that a range has no majority without the absent one.* A node that crashed just after a change of replicas
  does not know that it ended, and `abandon` was refused for a range that could go on. A joint configuration now counts as one set.

## How it is tested

`disk-old-unseen` failed on the build before the rule at its first use, with an acknowledged write read as its old value. With any check taken for a witness, the
simulator finds lost writes and replicas that differ. With the rule, seeds 1 to 400 passed.
