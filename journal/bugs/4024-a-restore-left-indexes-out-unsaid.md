# 4024. A restore left indexes out, and did not say so

**Found by** two independent testers.

**How it showed.** A restore exited 0 without an index that had been whole at its time and was dropped before the next backup. It did the same if the target had another index of that name, or if the fill failed or was cancelled.

**Cause.** A link listed the indexes of the moment at which it was written, and a restore took only its own link's. It waited for each fill to end, in whatever way, and only logged what it could not create.

**Fix.** A link lists the indexes as of its end. A restore to a time within a link also takes those of the link before; of two with one name, the later counts if it had been ordered by then. The result lists each index, as whole or with the reason why it is missing.

The restore still succeeds without an index. Its rows have committed by then, and the index may be one that the cluster did not have yet at that time.

**Tests.** `TestRestoreBringsTheIndexesOfItsTimeAndTellsOfEach`, `TestRestoreToALinksEndBringsTheIndexesOfThatTime`.

**What is left.** No link lists an index that was created and dropped between two backups, and a join of links keeps only the last one's list. A restore may also bring an index that was dropped shortly before its time. To be exact, links would need the times of those changes, which is a new format.
