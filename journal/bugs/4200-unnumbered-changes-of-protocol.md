# 4200 to 4202. Changes that had no protocol number broke an upgrade from `901ef8be`

**Found by** an independent tester, in a build that was never released.

| | How it showed, in a cluster of both programs |
|---|---|
| 4200 | A new node ran an import under an index, and was killed. An old one finished the job, and 158,190 of 400,000 rows had no entry |
| 4201 | Every such import that an old node ran was refused by the new node's worker |
| 4202 | A new holder merged a range with a recovered one. Both old followers stopped for good at the unknown field |

**Cause.** Those changes were written before the release, as part of protocol 7, and it went out without them.

**Fix.** Each waits for [protocol 8](../decisions/protocol-8.md). The tester's three scripts then passed.

**Test.** `TestImportUnderAnIndexBesideAReleasedProgram`, for 4201. The other two have no test of their own.
