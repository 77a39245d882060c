// Package rescue brings back ranges that have lost most of their replicas for good, from what is left.
//
// It works on stopped stores. Each surviving store is surveyed, and the surveys together decide one
// [Plan], of which each store gets a [share.Share]. The best surviving replica of a lost range
// applies its whole log and becomes the only one. Whatever only the lost replicas had is gone, so the
// promises of a running cluster do not hold across a rescue.
//
// # Rules of recovery
//
//   - R20: After a recovery, no node serves a client, admits a node or collects history until the cluster has carried
//     out the operator's choice.
//   - R21: A store with a recovery's plan neither changes nor runs until every surveyed store has shown the same plan,
//     and no lost one answers or has a lease left.
//   - R22: Nothing that a store says counts once a recovery has given it up.
//
// Recovery (R20 to R22). recover apply leaves in each store its share of the plan. At their start the survivors call
// each other until each knows that all have that plan, and then carry their shares out. If they are most members, they
// first wait until the lost nodes' lease has run out (M1). Otherwise the operator's word stands in for that, and the
// survivors take a new cluster ID, so neither side heeds the other. The loss is dated by the lowest of their clocks,
// but no earlier than apply, so one machine that starts with a wrong time changes nothing. Gossip lists the stores that
// were given up. A store that lacks that list is not believed, and sets its data aside when it hears of it. The first
// node to run records the operator's choice in one row of the cluster's own tables, and reverts if it says so. Each of
// the revert's transactions reads that row, so none commits once another node has taken over or finished. A node notes
// the end on its disk before it serves.
package rescue
