# 4044. A restore of long keys, or an export of long fields, ended nodes

**Found by** an independent tester, with nodes of 1 GiB.

| How it showed | Cause | Fix |
|---|---|---|
| A restore of 205,150 keys of 4 KiB ended its node | A block of sheets ended by its stored size. A table does not compress keys, so 5 MiB became 135 MB | A block ends by the size of its table, and counts as that among the blocks in flight |
| An export of a text field of 930 KB wrote 510 MiB for 93 MB of rows, and ended a node | Each page's header had the text as its bounds, whole and uncompressed | Text columns have bounds only for row groups and in the column index. That export writes about 155 MiB |

**Tests.** `TestBlockOfSheetsEndsAtTheSizeOfItsTable` and `TestLongFieldsMakeAFileNoLargerThanItsRows`.

**Cost.** A restore of rows that are mostly keys makes more and smaller tables. That was not timed.

**Not changed.** The node that receives a block still reserves memory and disk by its stored size, so only the senders bound it.
