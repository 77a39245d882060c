# 4041. Valid transactions under indexes ended nodes

**Found by** two independent testers. With eight indexes on a prefix, 32 callers who committed 50,000 small rows each ended a node of 2 GiB within half a minute, with one commit made or none.

**Cause.** A commit was admitted by its own rows. Its range's holder then cloned it and added up to eight entries for each put, for which nothing was charged.

**Fix.** The holder's node weighs the entries before it makes them, and takes an [extension](../decisions/overload.md#extensions) of its budget. A large commit shares its rows with the copy that has the entries.

That kept nodes of 1 GiB alive, but they made 4 commits in 90 s. Even one caller alone stopped after its second. Two more causes showed in profiles:

| Cause | Change | Commits of 450,000 writes, three nodes of 1 GiB on four shared cores |
|---|---|---|
| A part that waited was planned anew at each try, which sorted 400,000 entries | Entries are sorted once, and a large call keeps its plan | One caller: from 2 in 25 s to 16 |
| A node that did not hold the range made all entries, only to redirect the commit | It makes none | 32 callers: from 14 in 80 s to 34 in 55 s |

Each figure is of one run on a busy machine. Two later runs of the 32 callers, on a far busier one, had only 9 and 10 answers in 90 s.

**What is left.** In the last of those the nodes still made a commit every 1.6 s. But the callers had given up on copies that stayed in their connections and were served later, and had sent them again.
The likely cause is that a node which applies 450,000 writes says nothing for over 0.4 s. Callers then get `outcome_unknown` or `overloaded` at their deadline. No node ends.

**Test.** `TestCommitsTakeTurnsForTheRoomOfTheirEntries`.

**Cost.** A commit with over 32 entries takes a goroutine, and may wait for larger ones. The largest go one at a time at each node.
