# 3121. Priorities do not order counts and long scans

**Found by** the outside check of the promises. **Open.** No answer is wrong.

**How it shows.** Two names keep a node busy with 32 pages of counts each. In 3 s of simulated time the one of high priority gets about 290 pages, and the one of low priority about 310.

**Cause.** Long reads have workers of their own, with one queue in the order of arrival. So a name's part of them follows how many pages it has under way. The names' shares leave out the rows of long scans, since those give way to other calls by themselves.

**A fix** would give those workers a queue for each name, served by its weight. It was not tried.

**Test.** `TestCountsOfHighPriorityOutrunThoseOfLow`, as a known issue.
