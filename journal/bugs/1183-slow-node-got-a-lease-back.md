# 1183. A slow node once got a lease back (open)

**How it showed.** `TestNodeWithASlowDiskHoldsNoLeaseUntilItIsWell` failed once at `d642c529`, beside all other tests and two runs of faults. The slow node had given all its leases away, and later held one again. The test then passed 24 runs of 24.

**Cause.** Not traced. A handoff that fails ends in an election, which a slow node can win. The checks that [951](951-lease-before-the-log-is-applied.md) added to lease moves are not ruled out. No test shows it at will.
