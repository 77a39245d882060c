// Package restore is the job that brings a chain's state at one time into the cluster.
//
// A restore is an import whose source is a chain, so its rows are hidden until all are in, and are
// cleared if it fails. The node that owns the job plans it and cuts the plan into units. All nodes take
// units, each of which is one merge over every link that counts there, straight into the ranges.
// Finished units are checkpointed, so a new owner does only the rest.
//
// A standby is a restore that never ends. It merges one stretch of the chain after another in the same way, but stores each
// version under its own timestamp, and the ranges hide what lies after the time that all of them have.
//
// # Rules of standbys
//
// A standby is a restore that never ends. Its job applies one stretch of the chain after another, with the restore's
// units and merge. But it mirrors each version: it stores it under its own timestamp, with no tag, and so leaves out
// the rows of imports that the chain does not list as committed (B7).
//
//   - S1: A range follows a chain only if it has no version, or by S14, and then has no other writer until the promotion.
//   - S2: A range serves no time up to which some range may lack a version.
//   - S3: A standby gets every version of a stretch, and none at or below a time that it has declared complete.
//   - S4: Where a link introduces keys, the standby deletes those that the introduction lacks, and keeps its earlier
//     versions.
//   - S5: No range serves a time after the promotion's, or takes a write, while any has a version that was mirrored
//     above that time.
//   - S6: Neither collection nor an expiry takes what a standby needs, however long it stands still.
//   - S7: A standby applies no link that is not the sequel of all that it has.
//   - S8: A promoted range accepts no time between the applied one and the promotion as that of a read, and none gives
//     out such a time.
//   - S9: A recovery promotes the ranges whose survivors missed the promotion, and takes their complete time for the
//     end of what they have, but reverts no standby.
//   - S10: An order to promote succeeds only if the promotion meets its terms, across all chains.
//   - S11: A range accepts no time that may have been read in another era than its own. One record lists those, and
//     admission holds each time of a request against it. What goes on from an answer names that answer's run, or a time
//     in the present one.
//   - S12: Unless the operator waives it, a standby takes over only once its fence is the last word at the URL. A
//     primary that has offered a switch goes on only after another word.
//   - S13: A stopped range begins no commit, and a switch's last link ends above all that it has.
//   - S14: A cluster rejoins a chain only at a time up to which every range proves that it has the chain's history.
//   - S15: A rejoin removes no commit before its caller has saved it, and no range shows a later time while any has one.
//     The times in between are refused for good.
//   - S16: An order to promote is good for one attempt, and rests only on the words that were said in that. No range
//     opens for writes first unless an order is still good.
//
// Showing a time (S2, S3). Once all units are done, the job tells every range that the stretch's end is complete, which
// lets reads name it. Only then does it show that time, which makes it the ranges' present. A reader can thus take one
// range's present to any other. Blocks may come twice or late, from any owner of the job, since they hold the same
// versions. A large block goes as a table, which the holder makes for all replicas. Its versions are hidden, so it may
// run ahead of a crash (R2).
//
// Introductions (S4). The introduced state is compared with the standby's own, and each difference becomes a version
// just after the applied time. While an old chain and a new one both go on, the standby takes the lighter link, so it
// seldom reads a later full backup.
//
// Promotion (S5, S16). The job first saves that it follows no further. Three passes over the ranges follow. In the first they refuse
// further blocks, and erase what lies above the applied time. After the second they serve any time, and after the third
// they take writes. The tables' time bounds find what is to be erased. The ranges of own IDs count all time until then
// as unknown (X7).
//
// The fence (S12, S13). The clusters' words are numbered files, stored by put-if-absent, so a fence and a call-off
// cannot both follow an offer. The primary keeps its stop in the policy, and has each range store it too. A range
// answers once its parts and promised imports are decided. Only the policy lifts a stop, so a node that lacks news
// refuses writes. Each node that starts looks at the URLs before its ranges take a write. Gossip carries those, and any
// fence that a node has seen and the policy lacks.
//
// The lost period (S8). The saved decision names the moment at which the cluster's own times begin: the job's clock,
// plus the greatest offset. In the second pass each range waits for that moment, and keeps it. A range that refused
// times up to its own third pass would refuse those of a range that came before it. Commits, feeds and imports ask one
// question of a range's state, for this period and for a recovery alike (X1, F2, I12). A full backup starts no earlier
// than that moment, so no chain covers the period.
//
// The shared time (S14). A promoted standby keeps its place in the chain, and its ranges their complete time. Its own
// links name that place as their origin. The old primary's ranges must have witnessed that link, or one that goes on
// from it (B10). The first link at a URL has only the state at the promotion, so the old primary need not read it.
//
// Rejoining (S15). The writes are stopped as for a fence, and the caller saves a feed up to the last commit. The job
// claims the cluster only under that very stop. In a first pass each range becomes a standby's, fences the imports
// that committed after the shared time, and erases what lies above that. Only after a second does it take the chain's
// versions, so a late step of the first erases none of those.
//
// Blanks (S11). A link names the periods that have no state: one that a recovery reverted, or for which the cluster
// stood empty until a restore filled it. A standby tells its ranges of those before it completes the stretch.
//
// Stopping (S7). A link must start at or before the applied time, come from the same cluster, and note no loss (F6).
// Within a chain, the last link that was read must still be there. A standby's range that was recovered, or was not
// told of one complete time, refuses the next. The job then goes back to the earliest time that a range shows.
package restore
