# 258. Many streams of small messages cost a caller that read them its connection

**How it showed.** `TestManyCallsThatVisitAllRangesStayWithinTheCap` failed in a run of CI with a broken connection, and in one of 16 more with "16 MiB of answers that it has not read". The node lived.

**Cause.** By reading: [the fix of bug 169](169-small-unread-answers.md) counts each unsent message as over 4 KiB, and gRPC queues about a thousand small ones for each stream. So a caller that fell a little behind on 150 listings passed its limits.

**Fix.** A stream waits while eight of its messages are unsent.

**Cost.** Such streams send in smaller bursts. That was not timed.

**Test.** `TestStreamOfSmallMessagesWaitsForItsCaller`.
