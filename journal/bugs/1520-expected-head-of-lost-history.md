# 1520. `standby promote --expect` took a head of history that the primary had lost

**Found by** a tester of the fix of bug 1309.

**How it showed.** The primary's disks were put back, and it began a new chain. A new standby was promoted with the old chain's last head, and lacked that link's rows.

**Cause.** A link counted as applied if it ended before the applied time.

**Fix.** The manifests must also lead from that link to the applied time with no gap, for all its keys (S10).

**Cost.** A head from before a gap is refused even if nothing was lost in it.

**Tests.** `TestPromotionRefusesAnExpectedHeadOfLostHistory`.
