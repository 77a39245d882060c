# 1. CI died now and then inside the race detector

**How it showed.** `go test -race` of `kvservice` ended with SIGSEGV on the system stack, and no race was reported.

**Cause.** In Go's runtime, all timers of one `synctest` bubble share one context of the race detector. A timer that is already due
fires on its caller's thread, so two threads could use that context at once.

**Fix.** `test/bubble` wraps `synctest.Test`. Under the detector it keeps the process on one thread while any bubble runs, and gives the threads
back afterwards. The linter forbids the direct call. Passing `-cpu 1` was rejected: the simulator sets `GOMAXPROCS` itself, and tests with no bubble would lose their threads.

**Test.** `TestTimersThatAreDueAtOnceFireOnManyGoroutines`, under `-race`.

**Cost.** Under the detector, bubbles run more slowly, and their stores have one event loop. Tests on real time still run several.
