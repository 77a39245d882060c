# 259. A far feed took every store for silent

**How it showed.** Found by an independent trial. With a round trip of 350 ms, a Go feed resumed a lost position with no error. After a plain restart of one node, it could also wait for ever.

**Cause.** The checks of a position gave each store the 300 ms that was meant for idle keys, where silence only costs requests.

**Fix.** A check adds three times the feed's quickest request, which counts as a second at most. It doubles that after every ten tries, three times over.
The stores' recorded lineages ([bug 215](215-feed-position-moments-after-a-copy.md)) also refuse the lost position, however slow the stores are.

**Cost.** A far feed waits longer for stores that really are silent. It still gets no idle keys, and so asks every range.

**Tests.** `TestFarFeedHearsTheStores`, and `TestFarFeedIsRefusedALostPosition`, which the lineages alone would pass.
