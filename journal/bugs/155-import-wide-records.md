# Bug 155: a line of millions of cells ended the nodes that parsed it

**Seen as** two of three nodes under `ulimit -d` of 1 GiB that died of a `.csv.gz` of 55 KB, whose lines ended in 7,000,000 empty cells. Found by an independent trial of the clients.

**Cause.** A record was bounded by its bytes, `encoding/csv` keeps some 40 bytes for each cell, and seven records were parsed at once for each of four files. A JSON object's
members did the same. So did a key template that names a large field many times, and the escapes in a value that a template makes of cells.

**Fix.** Before a chunk is parsed, its delimiters are counted, and it waits for that much of the [node's share for parsing](154-import-buffers-past-the-cap.md). One that needs more runs alone, and
one that could not be afforded even so is refused. Keys and values are given up as soon as they are far past their limits. gzip and bzip2 have windows of under 1 MB, and needed nothing.

**What failed on the way.** A bound of two million cells fitted the heap's limit, and still ended nodes, since the cells are kept in one piece.

**Cost.** A record of over 65,536 cells, or of some 400,000 JSON members, may be refused, depending on the records that follow it. No header can have so many columns, and no value so many members.

**Tests.** `TestRecordThatWouldTakeTooMuchMemoryIsRefusedUnparsed`, `TestLargestValueMayBeAllPunctuation`.
