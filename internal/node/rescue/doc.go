// Package rescue brings back ranges that have lost most of their replicas for good, from what is left.
//
// It works on stopped stores or, through package live, on running ones. Each surviving store is surveyed, and the surveys together decide one
// [Plan], of which each store gets a [share.Share]. The best surviving replica of a lost range
// applies its whole log and becomes the only one. Whatever only the lost replicas had is gone, so the
// promises of a running cluster do not hold across a rescue.
//
// # Rules of recovery
//
//   - R20: After a recovery of stopped stores, no node serves a client, admits a node or collects history until the cluster has carried
//     out the operator's choice.
//   - R21: A store with a recovery's plan neither changes nor runs until every surveyed store has shown the same plan,
//     and no lost one answers or has a lease left.
//   - R22: Nothing that a store says counts once a recovery has given it up.
//   - R23: A running store changes a replica only by a plan that every survivor has taken, with all its replicas of the
//     changed keys withheld or still as surveyed, and only once no other plan can begin.
//   - R24: While the survivors run, nothing that began before the lost nodes were given up goes on as if nothing were lost.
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
//
// While the survivors run (R23). One node leads all through each step in turn. They store the list of the lost, give those
// up, and wait out their lease. They are then surveyed, withhold the replicas that the plan changes, and store their shares.
// Once all have, they carry those out. A survey for a new plan is also a promise not to be the first to begin the last
// one. So either that has begun, and is finished first, or it never will. A store that restarts with a share withholds
// its replicas again, and carries it out once a peer has and all have checked its disk.
//
// What goes on meanwhile (R24). An anchor decides no attempt from before, since its parts may be lost. That bounds the
// commits in doubt, which holders treat as marked from when they have the share. Until the marks are written, recovered
// ranges of own IDs decide nothing, no backup begins and no node joins. Jobs begin again from what they have stored, and a
// recovered range shows no row until the indexes over it have ended (N5).
package rescue
