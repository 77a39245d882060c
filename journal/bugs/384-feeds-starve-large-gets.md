# 384. Feeds of large values starved large gets

**How it showed.** On a node capped at 1 GiB, 60 slow HTTP feeds ran beside 600 other slow callers. Of 400 gets of 1 MB, 7 were answered, and 92 feeds that were reading were cut.

**Cause.** A feed charged its 3 to 7 MiB as an answer that cannot wait. Sixty kept the room over full, so no waiter had a turn, and at twice full the node closed readers.

**Fix.** A feed that finds no room drops its pages, queues with the others, and goes on after the last version that it gave, as from a cursor.
Waiting with the pages in hand would have left up to 4 MiB of each feed on no account. The price is that a feed at a crowded node sends one page in each turn.

**Test.** `TestFeedTakesTurnsForRoomAndGivesEachVersionOnce`.
