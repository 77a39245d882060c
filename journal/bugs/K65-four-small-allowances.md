# K65. Four small allowances in tests

**Found by** a reading of the [changed tests](test-changes.md).

| Allowance | Now |
|---|---|
| A slow disk's probation could end 3.5 s late, not 2 | 2 s again, and it takes 0.75. A lack of CPU takes 2.5 s and is allowed 3 |
| A test node drains with no limit of 5 s | `TestDrainHandsEveryLeaseOff` has that limit. The fault suite's nodes drain as the real one does, since that limit was [bug 357](357-node-stopped-with-its-leases.md) |
| `test/guards` has 20 minutes, not 10 | Left. It bounds the whole package, and no test's own limit changed |
| A move of the lease to a repaired replica is retried | Left. Its leader may take it for odd for 2 s more, which keeps a wrong replica from serving |
