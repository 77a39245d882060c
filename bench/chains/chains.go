// Package chains times the restores of long backup chains on real processes, and checks them at random times
// against its own record of what was written.
package chains

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const valueBytes = 256

// Options sizes a chain and its checks.
type Options struct {
	system.Config
	// Rows is how many the full backup has, and Churn about how many times as much all the increments hold.
	Rows  int
	Churn float64
	Links int
	// Values is one of [Values], for [Heavy] and [Long].
	Values string
	// Times is how many random times are checked, and Repeats how often each step is timed.
	Times, Repeats int
	// DryRun checks those times by the fingerprints of dry runs, and not row by row.
	DryRun bool
	Seed   uint64
	// Keep is a directory in which [Heavy] leaves its chain, or finds one. Expire verifies and expires even that.
	Keep   string
	Expire bool
	// Serve has [Heavy] time "backup serve" in place of restores.
	Serve bool
}

// inCluster calls use with a new cluster, and removes that afterwards.
func (o Options) inCluster(ctx context.Context, use func(*system.Waybill) error) error {
	cluster, err := o.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return use(cluster)
}

// rowsIn returns a restore's cluster, unless that has no rows to compare.
func (o Options) rowsIn(db *waybill.DB) *waybill.DB {
	if o.DryRun {
		return nil
	}
	return db
}

// backUpLastState makes one full backup of a chain's last state. A backup of its source would hold the history too.
func (o Options) backUpLastState(ctx context.Context, from, to string) error {
	return o.inCluster(ctx, func(cluster *system.Waybill) error {
		if _, err := cluster.DB.Restore(ctx, from, waybill.RestoreOptions{AsOf: waybill.Latest}); err != nil {
			return err
		}
		link, err := cluster.DB.Backup(ctx, to, waybill.BackupOptions{})
		fmt.Printf("one full backup of the last state: %d MB\n", link.Bytes/1e6)
		return err
	})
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
