# 944. A node that was cut off shelved its log for peers that had missed nothing

**How it showed.** On 15 nodes, a zone was cut off for 15 s. In the 30 s after its return, one of its nodes shelved entries 48,000 times, and read 1.7 M from its disk. The cost to requests was not measured.

**Cause.** A store cannot tell its own absence from that of its peers. It shelved for a returned peer for as long as that was away, and 15 s more.

**Fix.** The time for which both of a range's other voters were away no longer counts. Whatever committed then did so without this store, and so is on both of them. The 15 s remain.
Asking the ranges' leaders would be exact, but would take a new message for each range.

**Tests.** `TestStoreThatWasCutOffShelvesNothingForTheOthers`. `TestStoreGoesOnShelvingForAPeerThatWasAwayBeforeItsOwnCut` guards against stopping too soon, which would cost whole copies.
