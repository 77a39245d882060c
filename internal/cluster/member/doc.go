// Package member keeps each node's view of who is in the cluster, and of its policy.
// Its records are hints that arrive by gossip. Three things rest on them: the members' lease, the cluster's run, and the signs of disks that were put back.
//
// A node alone writes its own record, and raises its version as a sign of life. Of two records of
// one node, that of the later life wins, and then the higher version. Table holds the records and
// does no I/O; Gossip exchanges them with a few peers and keeps them on disk.
//
// # Rules of membership and upgrades
//
//   - U1: Two programs with no protocol version in common refuse each other.
//   - U2: A replica applies no command, and loads no state, with a field that it does not know.
//   - U3: Nothing new is sent, replicated or stored while a program that would misread it can still take part.
//   - U4: A client or a new node trusts a list of addresses only if all that answer belong to one cluster, and not if
//     most of the list is silent and unknown to that cluster.
//   - U5: No cluster is founded while a listed node is silent or may be missing from a name, or while an existing
//     cluster still calls one of them.
//   - U6: A node gets its next life only if each range of its old store is served, and has a majority without that
//     store.
//   - U7: A node whose join list names no other node admits nobody, and runs no store that has peers.
//   - M1: A node serves keys only while it has recent news of at least half of the members: the members' lease.
//   - M2: A node serves keys only in a run of the cluster, whose ID no disk keeps. One is drawn only if no running node
//     has one, and the cluster's own tables serve.
//
// One function, serving.Facts.May, decides what a node may do under these two rules, R20, R21, U7 and W4.
//
// The members' lease (M1). The news is gossip's signs of life. It counts for 13 s among three nodes, 20 s among 120 and
// 31 s among 1,000. Nodes that were decommissioned, abandoned or given up are no members. Heartbeats keep a lease that
// is held, so a starved cluster serves for as long as its ranges do. Only gossip brings one back.
//
// Runs (M2). Gossip carries the ID, and a starting node asks for it, so a restart needs no table. A node that draws
// says so before it asks every member, so of two that reach each other, one gives way. Otherwise the later draw stands.
// A node that lacks the lease, or has stood still for 2 s, uses its run again only once it has asked others. Nodes that
// recover gave up get no run after a restart, since a survivor has a replica of the tables.
//
// Versions (U1, U3). Every stream and internal call states its protocol versions. The cluster version rises to what
// every member speaks, once a node has seen that for a day or at upgrade finish, and only after each running node has
// said so itself. While no node of an older cluster runs, it rises to this program's oldest. A store states a newer
// format before anything in it has one.
//
// A next life (U6). A disk that seems empty or unusable may yet come back, so no range may depend on its being gone.
// The node that grants the life fetches every other store's position, and names those that do not answer (R6).
//
// Join lists (U7). An empty or old disk of a larger cluster thus always has someone to ask (U5, R6). A disk that knows
// no living peer waits for its whole list. A name stands for all its addresses, and one that leads only to this node
// may lack others that are off.
package member
