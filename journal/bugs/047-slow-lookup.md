# 47. The Go client panicked when a lookup was slow

**How it showed.** On a slow link, a lookup that waited 2 s behind large answers ended the user's program. Found by review.

**Cause.** The search for overdue requests followed each one's route, and a lookup has none.

**Fix.** It passes over requests that are for no range. Those end by their own time limits.

**Test.** `TestLookupBehindLargeAnswersOnASlowLink`.

**Cost.** None.
