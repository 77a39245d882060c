// Package admission decides what work a node takes on. Whoever will hold the bytes or spend the CPU admits
// the work before it is read or begun, across all senders, from one budget and in one
// order of classes. Work that finds no room waits for it: nothing here polls, and nothing is refused.
//
// The budget bounds memory. Time is kept short by credit: the [Controller] measures how late clients' work is,
// which is the node's load, and grants each sender as many calls in flight as keep it on time. The sender holds
// the rest back in a [Window], where they cost the node nothing, and its [Backlog] says in which order they go
// and when they fail.
//
// Work that holds budget must not wait for more of the same class, on this node or through another, since
// all of the class's share may be held by work that does the same. It takes all it needs at once, or uses Charge.
// But it may go on from calls to just bytes, from those to just rows, and from any of them to one [Extension].
//
// # Rules of admission
//
// README.md in this directory has the budgets and the thresholds.
//
//   - A1: A router sends new work only within the credit that the node has granted it.
//   - A2: What finishes a begun transaction is never refused, and never waits for the budget's calls.
//   - A3: Nothing large takes a node's memory for a client before it has been charged.
//   - A4: A request is sent again only if its node is silent or its lease has moved. One that is only slow may be
//     hedged, within credit and, unless a follower has spoken since its node stalled, a budget that only helpful hedges
//     fill.
//   - A5: Work that holds bytes or rows never queues behind work that waits for those.
//
// Senders (A1, A4). A router is the part of a client or a node that sends requests to holders. In a client that is
// short of CPU, it sends costly work only as fast as its process runs it. The rest waits, or fails, in the router.
// Retries back off with jitter, and come from a budget.
//
// Begun work (A2). A node's request on behalf of admitted work waits for no budget at all. A large transaction waits
// only for a turn among those of its own stage, which wait only for later stages. So nodes cannot wait for each other
// in a circle.
//
// Charges (A3). A large request is charged before it is read, its rows before they are decoded, a page before it is
// read, and a large answer before it is kept. Open calls and unsent answers go on their connection's account. An
// account is closed only when another needs what it leaves unused. Clients never take the room of peers or operators.
package admission
