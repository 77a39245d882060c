# 51. Large transactions through other nodes ended their holder

**How it showed.** Nine or eleven transactions of 280,000 rows, each through another node or across ranges, ended the holder and its replicas under a cap of 1 GiB. Found by review.

**Cause.** A node's requests were charged but never made to wait, so that nodes could not wait for each other in a circle.

**Fix.** A large one waits for a turn, undecoded and off its stream. Forwarded requests, whole commits and parts have turns of their own, and each waits only for later ones.
Past a quarter of the budget, those that would wait are answered `overloaded`.

Refusing whatever finds no room in the one budget was rejected: two coordinators would each hold their own budget while retrying at the other's node for ever.

**Test.** `holder_test.go` in `test/guards`.

**Cost.** Such transactions take turns at a node, and each is copied once more.
