// Package chains times the restores of long backup chains on real processes, and checks them at random times
// against its own record of what was written.
package chains

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const valueBytes = 256

// Options sizes a chain and its checks.
type Options struct {
	system.Config
	// Rows is how many the full backup has, and Churn how many writes all the increments hold for each of them.
	Rows  int
	Churn float64
	Links int
	// Times is how many random times are checked, and Repeats how often each step is timed.
	Times, Repeats int
	// DryRun has [Long] check those times by the fingerprints of dry runs, and not row by row.
	DryRun bool
	Seed   uint64
}

func key(prefix string, row int32) []byte { return fmt.Appendf(nil, "%sshipment/%012d", prefix, row) }

// value is half random, and so compresses about two to one.
func value(row int32, version uint64) []byte {
	v, random := make([]byte, valueBytes), rand.NewPCG(uint64(row), version)
	for i := 0; i < valueBytes/2; i += 8 {
		binary.LittleEndian.PutUint64(v[i:], random.Uint64())
	}
	return v
}

// timed adds the time that work takes to took.
func timed(took *loadgen.Latencies, work func() error) error {
	began := time.Now()
	err := work()
	*took = append(*took, time.Since(began))
	return err
}

// describe gives the median, the range, and the ratio of the median to a baseline's.
func describe(took, baseline loadgen.Latencies) string {
	median := took.Percentile(50).Seconds()
	return fmt.Sprintf("%.3f s (%.3f to %.3f), %.2fx",
		median, took.Percentile(0).Seconds(), took.Percentile(100).Seconds(), median/baseline.Percentile(50).Seconds())
}
