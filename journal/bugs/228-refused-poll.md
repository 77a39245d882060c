# 228. A refused poll made a running job look failed

**How it showed.** Found by an independent trial. While its nodes were at their limit of open calls, `import run` exited 1 with `overloaded`, and the import then committed.

**Cause.** Only `unavailable` counted as a lack of news. Any other error of a poll was passed on as the job's, and so was a refusal of a submission whose first copy had gone unanswered.

**Fix.** `overloaded` counts as no answer for a poll of a job or an order, and for any operator's call after a copy that went unanswered. Any other failure of a job's poll is `outcome_unknown`,
unless the first finds no such job or lacks the role.

**Cost.** Those calls wait for room until their deadline.

**Test.** `TestRefusedPollDoesNotFailAJob`.
