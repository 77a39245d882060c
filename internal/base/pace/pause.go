package pace

import "time"

// ServingTime is how long after a client's request long reads still give way to the next.
const ServingTime = 100 * time.Millisecond

// Pause is one break of [Breaks], for work that times itself.
func Pause() { time.Sleep(breakTime) }
