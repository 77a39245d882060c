# 1101. A handoff overtook its range's last entries

**How it showed.** In `bench fullnode`, 2 of about 35,000 handoffs during the imports left their range unserved for a second. A commit ended with "lost its holder", and was tried again.

**Cause.** A large append is sent without its entries, and the range's later appends wait while those are fetched. The order to succeed and the leader's vote did not wait.
The successor lacked the last entry, so it could not lead. The vote had taken it to the next term, so it then refused that entry. Only an election went on from there.

**Fix.** Those two messages keep their place behind the appends.

**Test.** `TestHandoffDoesNotOvertakeItsRangesAppends`.
