package pace

import (
	"math"
	"time"
)

// Round counts the periods up to a time, shifted by an ID. So consecutive IDs' rounds change at moments that are spread evenly.
func Round(id uint64, at time.Time, period time.Duration) int64 {
	_, phase := math.Modf(float64(id) * math.Phi)
	return (at.UnixNano() + int64(phase*float64(period))) / int64(period)
}
