# 1004. A recovered standby's scan blamed the clocks

**How it showed.** After `recover`, a standby's scans failed with "the nodes' clocks are too far apart".

**Cause.** A range that went back refuses the time that another range shows. The client took every refusal of a time that it had picked itself for a difference of clocks.

**Fix.** It names the clocks only if the refusal's window ends with a holder's clock. The code is still `unavailable`. Such a scan still fails, and the standby must be [started anew](../../docs/tasks/standby.md).

**Test.** `TestMissingDataIsNotBlamedOnClocks`.
