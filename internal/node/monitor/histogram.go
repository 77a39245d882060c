package monitor

import (
	"math/bits"
	"time"
)

const (
	// The first bucket ends at firstBound, and each later one at twice the bound before it. The last
	// has no end.
	firstBound  = 10 * time.Microsecond
	bucketCount = 22
)

// Histogram counts requests by how long they took. Buckets beyond its length are empty.
type Histogram []uint64

func bucketOf(took time.Duration) int {
	return min(bits.Len64(uint64(max(took-1, 0)/firstBound)), bucketCount-1)
}

func upperBound(bucket int) time.Duration { return firstBound << bucket }

// Count returns the number of requests.
func (h Histogram) Count() (n uint64) {
	for _, count := range h {
		n += count
	}
	return n
}

// Quantile returns the time within which the share q of requests finished, taking those in a bucket to
// be evenly spread. It is zero if there were none.
func (h Histogram) Quantile(q float64) time.Duration {
	rank, lower := q*float64(h.Count()), time.Duration(0)
	for i, count := range h {
		if count > 0 && rank <= float64(count) {
			return lower + time.Duration(rank/float64(count)*float64(upperBound(i)-lower))
		}
		rank, lower = rank-float64(count), upperBound(i)
	}
	return 0
}

// Plus adds other to h, in place if it is long enough.
func (h Histogram) Plus(other Histogram) Histogram {
	for i, count := range other {
		if i == len(h) {
			h = append(h, 0)
		}
		h[i] += count
	}
	return h
}

// since returns what h has gained over an earlier reading, without the empty buckets at its end.
func (h Histogram) since(earlier Histogram) Histogram {
	gained := Histogram(nil).Plus(h)
	for i, count := range earlier {
		gained[i] -= count
	}
	for len(gained) > 0 && gained[len(gained)-1] == 0 {
		gained = gained[:len(gained)-1]
	}
	return gained
}
