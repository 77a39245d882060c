# Bug 59: a late copy of a setting or an order undid a later one

**Seen as** `history` back at `5s` after it had been set to `1000h`, and history collected. A node had dropped off the network with the first call, and
committed it on its return. Found by review, which suspected the same of drains. That was real too, and so was a late `backup schedule set`, which could bring a shorter `--keep` back.

**Cause.** The client took the call for safe to repeat, and each copy was a transaction of its own.

**Fix.** The client reads the policy's revision, and every copy of its call names the next. A copy that would change a policy which has moved on is refused.
The client starts over only if it sent a single copy; otherwise it cannot know whether its own change was overruled, and says so. An order that stands already is stored
again, or an `undrain` would not bar a drain that is still on its way. For an older client, the node takes the revision that it knew when the call arrived.

Schedules take their turn in the same revisions. `backup release` names the last link instead, and leaves a hold that a later link has renewed
(`TestRepeatedReleaseEndsNoLaterHold`).

**Cost.** One more round trip for each setting, order or schedule.

**Tests.** `TestRepeatedSettingUndoesNoLaterOne`, `TestRepeatedDrainUndoesNoUndrain`, `TestRepeatedScheduleUndoesNoLaterOne`.
