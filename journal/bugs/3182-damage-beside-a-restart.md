# 3182. A range stayed unserved beside a damaged disk and a restarted node (open)

**How it showed.** `go run ./test/replay -seeds 1900511-1900511` fails at `cb784a1b` with "no progress after the disks failed". Of three nodes, node 3 had damaged tables, and node 2 was drained and restarted at 13.7 s.
One range was unserved from then until the simulator lifted the damage, a minute later. Node 2 was still not vouched for in 26 ranges, and node 3 kept its damaged store because node 2 counted as behind. The checker found no loss and no wrong answer.

**Cause.** Not traced. By the log, each of the two nodes waits for the other.

**Test.** None but that seed, which any change to the product reshuffles.
