# 264. An import waits for any undecided part in its range (open)

**How it showed.** Found by an independent tester. Two of five nodes were killed under transactions across two ranges, and served ranges kept parts whose anchors had no majority.
In those, `import run`, `import commit` and `restore` of other keys waited out a timeout of 20 s, and said "no node answered". No answer was wrong, and all jobs ended once the nodes were back.

**Cause.** `drained` waits for every earlier intent of the range, whatever its keys, at INGEST, RECONCILE and PROMISE.

**Why it is open.** It is only a delay, and no fix has been tried, of the wait or of the message. By reading, waiting only for intents that write the import's keys risks rows:

- Parts that only read must be waited for too.
- `makeWay` counts on no row being there when a part commits at exactly the import's position.
- An open import's coverage can later grow over the part's key, so that a hidden row and a committed one would share a key and timestamp.

**Test.** `TestImportDoesNotWaitForAPartOfOtherKeys`, expected to fail. It withholds the part's outcome, and kills no anchor.
