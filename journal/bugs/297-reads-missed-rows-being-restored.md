# 297. During a restore, nodes were ready and said that its rows did not exist

**How it showed.** In a new cluster that was restoring everything, `/ready` gave 200 and `get` of a backed-up key gave `not_found`. Only writes got `span_busy`.

**Cause.** A reservation kept out writers alone. An empty answer is serializable, but not what a program can act on.

**Fix.** Rule I10. Gets, scans, histories, and the gets and conditions of one-shot transactions fail with `span_busy`. The holder goes by the read's timestamp, since later pages
and a transaction's later reads name one although they read the present. So a read as of a time within the restore is refused too, until that ends.
Scans that only look for places to split say so, and pass. Nodes of protocol 4 cannot, so the refusals begin with protocol 5.

A restore now reserves its target before it reads the indexes and splits ranges, which is the long part of its planning. `/ready` and gRPC's health
fail while one has reserved all keys. They go by the reservation and not by the job, or a restore that was started on a live cluster by mistake would turn its clients away.

**Cost.** A get pays only if it finds nothing. A node that is asked whether it is ready reads the roster of jobs, twice a second at most.
A scan that took its timestamp during a restore, and reaches the target only after the commit, still sees it empty, as it was then.

**Test.** `TestNoReadMissesRowsThatARestoreIsBringing`, `TestNoNodeIsReadyWhileAllKeysAreRestored`. The checker allows a busy scan only where and while a restore ran.
