# Bug 117: a dead voucher kept a node out of all ranges, and nothing said so

**Seen as** a `node decommission` that never ended, in a cluster of four. A node had been stopped while another was paused, and the [voucher](../decisions/vouching.md) that it named had
since died. It took no replicas, and `status` did not ask for `node abandon`, since every range was served. Found by an independent trial of the core.

**Fix.** `status` names a voucher that does not answer, with the command. The wait itself stays. If the node took part in ranges without its voucher knowing, a copy of its
stopped disk could later pass that voucher. Exempting new replicas was weighed, but one that comes as a copy may be the very one that the stopped disk would split off.

**Test.** `TestStatusNamesAnAbsentVoucher`.
