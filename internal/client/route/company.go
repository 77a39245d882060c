package route

import "time"

// companyTime is about how long a router's rate is averaged over.
const companyTime = 32 * time.Millisecond

// company follows a router's rate of calls, and so knows whether a call that waits can expect another for its packet.
type company struct {
	// calls fade with their age, so that a steady rate leaves those of one companyTime.
	calls float64
	at    time.Duration
}

func (c *company) count(now time.Duration, calls int) {
	c.calls = c.calls*float64(companyTime)/float64(companyTime+now-c.at) + float64(calls)
	c.at = now
}

// expected reports whether a gap is likely to gather so many calls.
func (c *company) expected(gap time.Duration, calls int) bool {
	return c.calls*float64(gap)/float64(companyTime) >= float64(calls)
}
