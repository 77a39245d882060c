# 944. A node that was cut off shelves its log for peers that missed nothing

Open.

**How it showed.** On 15 nodes, a zone was cut off for 15 s. In the 30 s after its return, one of its nodes shelved entries 48,000 times, and read 1.7 M from its disk. The cost to requests was not measured.

**Cause.** A store cannot tell its own absence from that of its peers. It shelves for a returned peer for as long as that was away, and 15 s more, without asking what it lacks.

**Way to fix it.** Stop once the ranges' leaders count the peer as current. Stopping too soon would cost whole copies of ranges.

**Test.** `TestStoreThatWasCutOffShelvesNothingForTheOthers` is expected to fail.
