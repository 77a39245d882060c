# 2124. Python's and Java's followers were refused on a new standby

**How it showed.** A follower from the present failed with `not_covered` until the standby had applied its second link.

**Cause.** To get its first cursor, it read the changes since the last whole millisecond. That lay before the standby's one load.

**Fix.** It asks for a cursor of the present, by the call that `cursor` uses. The rounding is gone.

**Test.** `TestFollowerFromThePresentOnANewStandby`, in all thin clients.
