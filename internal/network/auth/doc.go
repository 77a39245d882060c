// Package auth says who is calling and what they may do, by mutual TLS under one cluster's authority.
//
// A certificate names its holder's role in its organisational unit. Any node may stand in for any
// other, so a peer is known by its role and not by its host name.
//
// # Rules of access
//
//   - W1: A version's author is set by the node that authenticated its writer, and stays with it in parts, imports,
//     feeds, chains and restores.
//   - W2: One function decides what a caller may do, and the first node asks it about every key of every call.
//   - W3: A caller with a remit learns no key outside it, not even as a range's bound.
//   - W4: Every node that gossip reaches refuses a revoked certificate within 5 s, and asks no range to know. For the
//     others, see revocation.
//   - W5: Orders, jobs, refusals and faults become events, and no flood of them fills the table or pushes out an order.
//
// Authors (W1). A version holds the name itself, so nothing needs a table of names, and a log entry holds it once for
// all its writes.
//
// Remits (W2, W3). The function is auth.Caller.May. server/rules.go has each method's rule, and the remit.go of
// kvservice and gateway find a request's keys. In routes, a bound outside the remit is moved up to where the remit goes
// on, which leaves each of the caller's keys in its range. The anchors of its own IDs end in a hash of its name, which
// nodes check. No split parts the anchors of one ID, so its holder also finds an outcome that the same name has left
// with or without prefixes.
//
// Revocation (W4). The list is part of the policy, which gossip spreads and each node saves. A starting node also takes
// it from the peers that it asks about its store. A new list closes callers' connections at once, and each connection
// is judged again every second. A revocation is confirmed once most members have saved it. A node that lacks the
// members' lease, or has had neither a peer's news nor a read of the policy for 5 s, takes only nodes' certificates.
package auth
