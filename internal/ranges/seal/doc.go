// Package seal lets a range go on after a crash beside an absent node (R14 to R16).
//
// A seal says that two stores, its parties, work with a third in no range. Either that one has stopped and promised to keep
// out, or each party has a duty to shun it, which cannot end without the other party or the seal's keepers knowing.
// A replica that relies on a seal can so tell that the other two did not go on without it.
//
// This package has all that is shared by a store's ranges. Package replica decides when a range may rely on a seal.
// journal/decisions/second-crash.md has the argument.
//
// # A crash beside an absent node
//
//   - R14: Two replicas that rely on a seal against the third are decisive, though one is in doubt, once the other has
//     endorsed it.
//   - R15: A party to a seal works with the silent store in no range until the other party, or the seal's keepers, have
//     let it.
//   - R16: A store that has said farewell takes no part in a range until its two other voters have given leave
//     together.
//
// A range is on A, B and C. B is absent, and A crashes and returns in doubt. By R6 alone the range must wait for B:
// perhaps C was cut off, A and B committed writes without it, and A's disk has forgotten them.
//
// A seal saves that wait. It is an agreement between A and C, its parties, made while both still run, to work without
// B. While it stands, every commit needs C, so C has them all, whatever A's disk says.
//
//  1. B goes. The holder offers a seal. The parties rely on it once both have all the entries and ceilings that B
//     helped with.
//  2. A crashes and returns. It may have forgotten the seal too. C's votes and claims carry it, so A learns of it again
//     before its doubt can end.
//  3. C checks that the seal still stands, that is, that A did not let B back in before it crashed. The list says how.
//  4. C endorses A: their two votes now decide an election (R14). The longer log wins, as ever, so nothing is lost.
//
// The range waits for B if there is no seal, if C cannot check it, or if A's disk is found to be old (R4).
//
//   - What keeps B out. B stopped cleanly (R16): its farewell: its stored word that it stays out until both parties
//     agree. Its heartbeats show that, so the others heed it too. B has been silent for 4 s (R15): each party's duty to
//     exchange no range message with it. A clean stop saves that. Two or three other nodes, the keepers, each hold a
//     ticket which says that the seal stands.
//   - How B gets back in. B stopped cleanly (R16): it asks both parties. B has been silent for 4 s (R15): a party asks
//     the other. If that is out of reach, it has keepers forget their tickets, until under two are left.
//   - How C knows that B is still out. B stopped cleanly (R16): it would have been asked. B has been silent for 4 s
//     (R15): two keepers still have their tickets, when asked after A's restart.
//
// Some details close the gaps:
//
//   - Keepers hold their tickets only in memory, so an old disk cannot bring one back. Only the run that issued a
//     ticket counts as having forgotten it. So the holder's store makes a new seal when a keeper restarts or falls
//     silent, and the parties end the old one once no range relies on it.
//   - The run that C endorses may be a copy of A. From then on neither C nor the keepers that it asked lift the seal
//     for the original, and C's leave tells B of the copy.
//   - A party that restarts can learn a farewell again from the other, and then uses it only in seals with that one. So
//     a returning B asks both twice, and counts only those that did not restart in between.
//   - A seal does not bind a fourth voter, which could lead A and B. So no seal counts while the range changes its
//     voters.
//   - A farewell binds only a voter, so a store that lacks leave can still catch up as a learner. A holder therefore
//     changes the voters only if both the old and the new ones have a majority that it may work with. It waits 500 ms
//     for that.
//   - A clean stop waits up to 2 s for all its ranges to have seals.
package seal
