# 691: a runner that was just parking missed its wake

**Seen.** In a repeated run of the server's tests, a node took over 23 minutes to stop. Its reactor's one runner was parked, though tasks were ready.

**Cause.** A runner looks at its epoll instance, then opens the gate, which is a second instance that Go polls, and parks. Nobody reads the gate's events, so Linux still listed the first instance as ready from the last time.
Opening the gate then wakes nobody. A packet or a ring that came between the look and the opening waited for the next packet or timer, and no second ring is sent while one is pending. On an idle or stopping node, that could take up to an hour.

**Fix.** The runner looks once more after it has opened the gate.

**Test.** `TestRingJustBeforeARunnerParksIsHeard`. A loop that closed four lent connections at once hung within 40 s before, and not in 56,000 rounds after.
