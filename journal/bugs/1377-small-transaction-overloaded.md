# 1377. A small transaction on the stream was `overloaded` in an idle cluster

**Found by** the tester of the Python and Java clients.

**How it showed.** A transaction put the same key of 200 KB after each of 1,000 reads. Every run failed at read 716.

**Cause.** The node charged all that a run had sent, also the writes that later ones had replaced.

**Fix.** It charges what the run holds. One that finds no room looks again for some seconds, and one that could never fit is `invalid`.

**Tests.** `TestTransactionTakesRoomForWhatItHolds`.

**Not done.** Waiting for room without end. Transactions that each hold some would wait for one another, so one gives its room back, and its client runs it again.
