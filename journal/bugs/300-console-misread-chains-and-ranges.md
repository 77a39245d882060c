# 300. The console misread sound chains and moving leases

**How it showed.** It said that nothing could be restored above two sound chains of different keys, and drew a whole chain red for one bad link. It showed 1.5 s, and no error, for storage that had been down for 80.
Ranges between two holders pushed the busiest off its list. A banner covered headings, long bounds looked alike, dry runs were labelled twice, and a node said that it had not answered itself.

**Cause.** The page asked only for the windows of all the URL's keys together. Each new load hid the failure of the one before. The nodes were asked for their leases once, and keys with no holder were listed first.
The node's words came from a request that had waited in vain for a range's majority.

**Fix.** Chains are listed with their own keys where no window has their times, and are green up to their first flaw. A failure stays on the page until a load succeeds.
Keys with no holder are asked for up to three more times, and come after the busiest.

**Test.** Those of `internal/node/console/audit_test.go`, and `TestAnOperatorLooksAround` in a browser.
