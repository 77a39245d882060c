# 310. `Follow` ended with an error under overload

**How it showed.** Of 20,000 followers that started together in one program, 984 ended, the first with `ErrOverloaded`. A follower is to end only with its context, or with `ErrNotCovered`.

**Cause.** A feed repeated its reads of ranges, but not all its gRPC calls, such as that for the present. A node holds that one for a while, so thousands at once were refused.

**Fix.** Every request of a feed goes through one function that waits out `unavailable` and `overloaded`. The followers of one program also [share their requests](../decisions/shared-followers.md), so they no longer cause the overload.

**Tests.** `TestFollowerWaitsOutARefusedCall`, `TestMoreFollowersStartAtOnceThanANodeTakesCalls`.
