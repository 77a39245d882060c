# Bug 110: an expiry filled the room that it had freed, for good

Found by an independent trial of the tools.

**Seen as** storage that stayed full through further expiries. The objects of a base had fitted, and its manifest had not.

**Cause.** A manifest that was sent may still arrive, so its objects stayed until its name was taken. Only another base could take it, which needed the same room.

**Fix.** "No room" in answer to the only try is a sure refusal, so the job deletes its objects. After a try of unknown fate, the same answer counts as `unavailable`, and they stay.

**Tests.** `TestExpiryThatFillsTheStorageGivesTheRoomBack`, `TestFullStorageIsNoSureRefusalAfterATryOfUnknownFate`.
