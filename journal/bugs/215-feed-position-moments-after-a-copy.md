# 215. A feed's position from just after a copy resumed once that copy was put back

**How it showed.** It was the open part of [bug 38](038-audits-after-lost-history.md). A consumer kept rows that the cluster had lost, with no error.

**Cause.** A running disk's bound lies 2.3 s ahead, so F3 took such a position for one from before a power cut. F4 needed up to 7 s to have another node remember.
Both judge by what the stores happened to record. Nothing durable said that the position had been given.

**Fix.** Rule F5. After it has read a period, and before it gives the `resolved` line, a feed has a node write a *receipt* to the cluster's own tables.
That names the log positions of the voters of the ranges that it read, which come with each export, and takes over those of the receipt that it resumed from.
Disks from before a version either lack the receipt, or lack a position in it. A power cut loses neither.

The digits below the millisecond say that a position needs a receipt. They are a hash of the span, so two feeds share a position only if they have the same
keys, and then either's receipt was written after both's versions. One row stands for up to a minute of one feed's positions, and ends at any pause in which disks could have gone back.

One disk that lacks a position is not enough, unless it was the only voter: R6 covers that, and nothing is lost.

| Not taken | Why |
|---|---|
| Each store notes the time that it has durably passed | A version can reach the log long after its timestamp, as an import's does. A copy may then have the note and not the version. And stores that went back alone look like stores that were down |
| Each range keeps its own outages | It needs the same note, a list in every range's state, and a sync at most stores for each line |
| One mark for all spans | With many feeds, most milliseconds are shared, and one feed's receipt would vouch for another's keys |
| Versions of one row as the receipts | The cluster's own tables keep only an hour of history |

**No mechanism could go.** F3 and F4 still judge all other times: those of scans, commits, backups, other spans' feeds and released clients.

**Cost.**

- Each `resolved` line waits up to 1 ms for its marked time, and for one write. A `changes` command on three loopback nodes took a median of 46 ms, against 34 ms with the client of `6de72b7` (14 runs each, on three shared cores).
- A feed waits while the cluster's own tables are unavailable, and is refused if they alone lose its receipt.
- A follower leaves one row a minute, and a bounded read one, for an hour longer than the history. A row has about 60 bytes, and 20 for each store under the span.
- A feed that starts at an unmarked time asks every range once, idle or not. Each start asks each store of its span one question, and waits about 3 to 6 s if two are silent.
- One in a million other timestamps has the span's mark by chance, and is refused. The message says to start a nanosecond earlier.
- The `read` role can now cause writes to that table, and a false receipt can make another feed of the same span be refused.
- If a node is put back unnoticed while another of the span is dead, the feed cannot tell that from a loss. It waits, and is refused once the dead one is replaced.

**Stores that are gone or silent.** If only some disks went back, those stores were the only evidence, and it went once they were replaced. Now a store that has restarted writes its lineage to
the cluster's own tables as soon as a range admits it. A feed asks for those rows when the stores that cannot answer could make a loss.
That costs a write for each restart, and a row for each store that has restarted, of up to 257 runs. An old disk that lost nothing still counts as one after it is replaced, so a position that also names another store which has gone is refused ([bug 271](271-feed-refused-for-disks-lost-in-turn.md)).

A store may never write that row: its ranges can move on while those tables are down. So gossip's record of its runs (F4) counts too, and the node that grants its next life
has one try, of a second at most, to put those in the row. `TestPositionIsRefusedThoughTheDisksThatWentBackLeftNoRow` needs the first while the stores are silent, and the second once they are replaced.

The first design had each store read the last receipts as it starts, and tell F4. It was dropped: a false receipt could then make ranges count as recovered, which reaches imports and backups.

**No `windows`.** A refusal for lost history lists none on purpose, since that tells it from age (F6). The TypeScript client's own refusal left the field out where a node's has an empty list. It now has that too.

**Left at the time.** Cursors have since replaced receipts. What remains for bare times is [K16](K16-bare-time-after-disks-went-back.md).

- For a time that no feed of the span gave, no fix exists: bug 38 has the argument.
- A store that was put back leaves no evidence if it cannot write its row and gossip's record is lost too, or is dropped at a replacement whose write fails (`TestPositionIsRefusedThoughNobodyRemembersTheDisksThatWentBack`).
  To refuse without evidence would end feeds whenever two stores have died or left. To wait for the row before serving would stop users' ranges with the cluster's own, which cannot wait for it at all. Nor does the row show a loss of runs later than its last, but a history with two restarts has given F4 time.
- Two feeds can share a millisecond ([bug 238](238-receipt-across-a-put-back.md)). The second cannot tell the put-back from a power cut, after which it must go on, and it has already given rows up to that end.

  | Considered | Why not |
  |---|---|
  | It ends at another time from before the restart | Any of those may be another feed's position |
  | It goes on to a time after the restart, with no `resolved` line between | Keys then come out of order |
  | It gives an unmarked time | Its own position is then unchecked, after every slow period |
  | The digits name the feed or the history as well | Six digits must also keep other times from looking marked. That makes it rarer, not impossible. An exact fix needs a position that is more than a timestamp |

- The `read` role can write a false receipt, since the Go client reads the ranges itself and only it knows what it gave.

  | Considered | Why not |
  |---|---|
  | A node checks the log positions before it writes | It asks every store for each line, and cannot check those that are silent. A receipt that names none would still vouch for a lost position |
  | Holders sign the positions | That needs a key that all nodes share, and a fresh export still vouches for a lost position |
  | A receipt counts only for the certificate that wrote it | A consumer whose certificate changes, or that moves between Go and HTTP, would be refused |

**Tests.** `receipt_test.go` in `test/sim`, of which three are expected to fail, and `TestFeedIsToldOfAWriteThatWasLostMomentsAfterTheCopy`, which no longer is.
