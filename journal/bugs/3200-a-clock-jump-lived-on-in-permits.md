# 3200. A clock's jump lived on in permits, and held ranges up for as long

**How it showed.** In round 9 of `test/faults --seed 41002 --duration 30m --wide --continuous`, 65 ranges stayed unserved with all five nodes live. Each was listed by just one node, so each had a leader. The stopped store that was read had 30 ranges whose floor lay about an hour ahead; those printed had the reading of node 3's clock at the end of a jump, 13 s before the stall.

**Cause.** A store asked for permits up to its own clock, and remembered the highest ceiling that it had ever asked for. Givers cut that down to their support's ceiling, so nothing was served ahead. But the store's claims passed the uncut one on, long after its clock was right again, and a follower that it vouched for had to report no less (L14).
So it took three faults: a clock jumps ahead and returns; another node restarts; the first loses its leases without a handoff. A successor that needed the restarted node's report raised its floor by the jump, and waited. Nothing was lost or answered wrongly. No release has permits.

**Fix.** A store asks for no more than the ceiling of the support that it has, which other clocks have agreed to. A lease never served above that anyway.

**Wrong guess.** A drain was cut short by a kill just before, so handoffs and [late votes](3100-heir-waited-for-a-slow-holder.md) were suspected. The kill only supplied the restart.

**Test.** `TestPastJumpOfAHoldersClockDoesNotHoldUpItsSuccessor`.
