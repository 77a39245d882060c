// Package clustertime decides what time a store may go by, given its own clock and those that it hears. It does no I/O.
//
// A store grants ceilings, up to which a leaseholder may serve reads, and keeps one durable bound on them all (L4). After a
// restart, new holders wait until their clocks pass that bound. So a bound in the future stops ranges until that time comes, even
// once every clock is right. No minority of wrong clocks must be able to put it there (T3):
//
//  1. The bound moves on with the monotonic clock, which needs nobody's word.
//  2. It moves faster only as far as a majority of the clocks allows. A majority has a right clock in it, and the lowest decides.
//     A member that is silent, or that only others know of, counts against.
//  3. The stores that share ranges, a store's peers, may be few or none, and a minority of the cluster can be most of them. So the
//     store makes up their number with referees: members that it asks only for the time.
//  4. A minority of a large cluster can be most of such a sample too. So the sample only keeps a time that a majority of all
//     members has shown, and any doubt of that makes them all referees for as long as it lasts.
//  5. Ranges must serve while half of the clocks are away. The rest are then believed once their leap has lasted as long as it
//     is large, so that it can do no more harm than it has done.
//
// Apart from that, a store whose wall clock is surely too far from most of those that it hears does not serve (T1).
//
// The files in testdata play these rules through.
//
// # Rules of time
//
// A timestamp is Unix nanoseconds, raised by one where needed. Serializability never depends on a clock being right.
//
//   - T1: No node takes a timestamp more than 250 ms ahead of its clock, or serves while its clock disagrees with most
//     of those that it compares with.
//   - T2: A read of the present, now and a backup's end miss no commit that was acknowledged before they began.
//   - T3: A store's time outruns its monotonic clock only on the word of a majority of clocks, while one can be had.
//   - T4: Clocks that are ahead for less than an hour, and less than an age limit, make nothing old enough to be
//     deleted. Nor does a jump that a running node saw, or a stop of all nodes for over a day.
//
// Comparing clocks (T1). A node compares its clock with eleven others. Those are its peers', the nodes that share
// ranges with it. If it has fewer peers, it adds referees: other members, which it asks once a second, and only for the
// time. One more referee changes every 10 s.
//
// A minority of a large cluster can be most of such a sample. So all members are referees from a start until the time
// is confirmed. They are again while the node's clock has left that time, is outvoted, or is disputed by the changing
// referee or by over a quarter of the eleven. A silent referee stops counting after a minute if a majority is heard
// without it, and otherwise after an hour.
//
// A client's timestamp never moves a clock. A read that names a later time waits for it.
//
// Fresh reads (T2). A read of the present in one range takes its timestamp at the holder. A read across ranges moves
// above any version that may have been acknowledged before it began. now and a backup's end go by clocks, so two more
// things hold for their sake. A store whose clock was set back tells its peers what it showed before. And a store
// commits ahead of its clock only if a majority of all clocks has shown that time.
//
// Leaps (T3). A store's time is the ceilings that it grants (L4) and the timestamps that it observes. New holders wait
// for their clocks to pass those, so one time in the future would stop ranges until it came. A leap is a gain of the
// wall clocks on the monotonic clock.
//
// A store follows:
//
//   - A leap of up to 250 ms, if a majority of itself, its peers and its referees shows it.
//   - A larger one, if that group is also all members. Those that only another store knows of count as silent.
//   - One of over 10 s, if it has also lasted for 10 s.
//   - One without a majority, while half of the clocks are absent, if the others have shown it for as long as it is
//     large. Downtime counts as a leap, so a store that was off for an hour may wait an hour.
//   - Another store's time, if it has yet to hear a majority, and the other has heard one.
//   - Its own clock alone, if it is a range's only voter.
//
// For now, a node waits out its clock only if a majority has confirmed that.
//
// Ages (T4). Whatever is deleted for its age goes by the lowest agreed reading over that age or an hour, whichever is
// less. The monotonic clock measures that period. A node whose clock jumps by 10 s or more together with most others
// notes the period that they passed over. Gossip spreads and saves those periods, and ages leave them out. Gossip also
// saves the last time at which any node ran, so whoever draws a run knows the stop before it. One of over a day is such
// a period. For a day after any stop, ages that were set before it go by its beginning.
package clustertime
