# 376. A purge went at full speed among writes, if its own node had no clients

**How it showed.** One client wrote into a span of a cluster of three. A purge of 1.6 M rows there took 2.5 s, and the slowest write 570 ms.

**Cause.** The job paced itself only while its own node served clients. But a purge's work is done by the ranges' holders.

**Fix.** A holder says with each page whether its range was written in the last second, and the job then pays for that page. A purge of 2 M rows now takes 22 s, and the slowest write 28 to 36 ms.

**Test.** `TestPurgeOfAWrittenRangeIsPacedThoughItsOwnNodeIsIdle`.
