# 4022. A node took a dropped index for the new one of its name

**Found by** an independent tester.

**How it showed.** After a drop and a create, lookups that fitted only the new definition failed with `invalid` until the node restarted. If the drop's node was paused, lookups gave the old index's rows for a moment.

**Cause.** Nodes remember indexes by name, and read the table again only when a range refused them. A lookup that failed before it had asked a range never did. And a drop frees the name before its job has ended the index in the entries' ranges.

**Fix.** A refusal counts only if it comes of a record that has just been read. That covers a certificate's prefixes too. The transaction that takes a name first ends each earlier index of that name whose job is unfinished.

Reading the table for each lookup would also have done, but would send all of a cluster's lookups through one range.

**Tests.** `TestLookupIsNotJudgedByTheLastIndexOfItsName`, `TestNewIndexEndsTheLastOfItsName`.

**Cost.** A lookup that is invalid or denied reads the table of indexes.
