# One cluster, and one version

## The problem

An outside check found three ways to end up with the wrong cluster, all with default settings. `init` founded a second,
healthy cluster after disks were wiped. Writes went to another cluster if one address in `--endpoints` had passed to it,
since the first answer won. And nodes of different builds accepted each other, until one died blaming its disk.

## Founding

Two empty disks beside a silent node look exactly like a new cluster whose third node is late, so no rule can allow one and
refuse the other. `init` now waits for every listed node, and `--assume-new` is the operator's word that it need not.

A node with no join list has nobody to ask. But the rest of its cluster keeps calling its address, so it listens for a
second. We thought of having it rejoin whoever calls. That would put a fresh node, started at a dead node's address for
another cluster, into the wrong one, so it only refuses. If the rest is off too, a second cluster can still be founded,
and the rule for lists is what protects callers.

## A cluster of one

Only the flags lie outside the disk, so only they can tell a cluster of one from a member with an old or empty disk ([327](../bugs/327-member-with-nobody-to-ask.md)).

**The rule (U7).** A node whose list names no other node admits nobody, and refuses a store that has peers. An address is not another node's if the node itself answers there, as under a second spelling, or another cluster does.
The store is refused before it is migrated, so the earlier release still runs on it.
A disk that knows no living peer waits for every listed address, even a removed or lost node's, and even after `recover`: the cluster may have grown again just there.

| Weighed | Why not |
|---|---|
| A flag `--single-node` | It says what an empty list says already, and breaks every cluster of one |
| A note in `status` | It was there, and kept nothing from happening |

**Cost.** A cluster of one restarts once to grow. A member that had no list needs one at its upgrade. The last node of a cluster that has shrunk, or been recovered, must drop its list to start alone.

**What remains.** Flags that go back with the disk are, in every bit, the cluster of one that they once ran. That is an assumption of the guarantees.
An empty disk with its list taken away is a new cluster of one by the operator's word; the checks of bug [93](../bugs/093-init-with-no-join-list.md) still catch most such slips.

## Lists

| Option | Why not, or why |
|---|---|
| The first answer wins | Splits callers at random |
| The majority wins | Two wiped nodes, founded anew, outvote the one that has the data, and every key is "not found" |
| **All that answer must agree** | Chosen. In the reproduction all 60 writes are refused, with both clusters named |
| Most of the list must answer | Breaks "one endpoint is enough" for Go. TypeScript has this rule, since nodes do not know each other's HTTP addresses |

Agreement alone fails when the stray is the only node that answers. So a cluster is also passed over if most of the list
is silent and unknown to it. That says nothing of a list that goes through a tunnel, which is what `--cluster` is for.

## Versions

There were two numbers, for streams and for the hello between stores, and neither had been raised when messages changed.
gRPC calls had none. Now one number covers all, and a program states a range of it, so that the next release can run beside this one.

Protobuf passes over unknown fields. Reflection would find them, but runs for every log entry on every replica. A decoder
patched to fail on them misses the nested messages that clients must stay tolerant of. So the bytes are walked once more against a table
made from the descriptor, which also catches unknown values of enums.

The released program had to refuse a newer store without our help. It reads the identity file before anything else, and
refuses an unknown version byte there, so that byte became the store's format. The new program asks its peers before it
migrates: a rolling upgrade, which the old manual prescribed, would otherwise strand its first node with no way back.

## The fixtures

The first fixture was written over a hundred commits before the release, by one node. We kept it, and added one from
three processes of the released program, killed while they committed across ranges. Coverage showed that it does hold prepared parts.

## Found by rereading the manual

"Replace one disk at a time" hid a loss. Two nodes that boot before their volumes are mounted each took a new life, after
which their intact disks could never serve again. An empty disk now waits while one of its ranges has no majority without it.
Our first version asked only the ranges that the directory listed on that store, and let a node through in four runs of six:
a replica had arrived there a moment before.
