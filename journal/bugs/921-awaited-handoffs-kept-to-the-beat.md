# 921: a handoff that requests waited for kept to the beat

**Seen** in [a trace of the main job's late reads](../decisions/headline-cost.md#handoffs). It cost a few milliseconds, and no answer was wrong.

**Cause.** A waiting request made its replica urgent only if the route named that store, which the old holder's no longer does. Urgency brought on no sync that had already been asked for, here or at the followers. And the next tick ended it.

**Fix.** `replica/hurry.go`.

**Tests.** `TestOnlyAHandoffThatARequestMeetsPassesTheBeat`, `TestATickEndsUrgencyOnlyAfterAHandoff`.
