//go:build clients

package clients

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// residentMiB returns the memory that the nodes hold.
func (c *cluster) residentMiB(t *testing.T) (total int) {
	for _, node := range c.Nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		require.NoError(t, err)
		total += int(number(string(regexp.MustCompile(`VmRSS:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
	}
	return total
}

// TestWaitCosts measures what idle waits at one node cost all three, and then how soon some of them get their versions.
func TestWaitCosts(t *testing.T) {
	measuring(t)
	const woken, hour = 500, 3_600_000
	for _, l := range allLanguages {
		t.Run(l.name, func(t *testing.T) {
			c, d := startCluster(t, 3), startDriver(t, l)
			endpoints, waits := c.addresses(d), 10_000
			if d.http { // Each takes a connection, of which a node that may open 20,000 files has 6,500.
				waits = 5000
			}
			if l != golang {
				endpoints = endpoints[:1]
			}
			db := d.open(t, endpoints, patient, 5*time.Second, "")
			idle := func() (cores float64, mib int) {
				time.Sleep(5 * time.Second)
				before := c.coreSeconds(t)
				c.watch(t, "waits-"+l.name)
				return (c.coreSeconds(t) - before) / float64(*seconds), c.residentMiB(t)
			}
			began, err := c.db.Put(t.Context(), []byte("began"), nil)
			require.NoError(t, err)
			coresWithout, mibWithout := idle()
			waiting, key := make([]*talk, waits), func(i int) []byte { return fmt.Append(nil, "page/", i) }
			for i := range waiting {
				waiting[i] = db.start("wait", key(i), uint64(began), hour)
				time.Sleep(time.Millisecond)
			}
			cores, mib := idle()
			// A commit's timestamp is taken before it is replicated, so the first delay includes the write itself.
			var fromTimestamp, fromAnswer []time.Duration
			for i := range woken {
				at, err := c.db.Put(t.Context(), key(i*waits/woken), []byte("new"))
				require.NoError(t, err)
				answered := time.Now()
				got, err := waiting[i*waits/woken].end(nil)
				require.NoError(t, err)
				fromTimestamp, fromAnswer = append(fromTimestamp, time.Since(at.Time())), append(fromAnswer, time.Since(answered))
				require.Equal(t, versionWords(key(i*waits/woken), []byte("new"), at), got)
			}
			all := waybill.NewTxn()
			for i := range waits {
				all.Put(key(i), []byte("all"))
			}
			result, err := c.db.Exec(t.Context(), all)
			require.NoError(t, err)
			for i, wait := range waiting {
				if i%(waits/woken) != 0 {
					got, err := wait.end(nil)
					require.NoError(t, err)
					require.Equal(t, versionWords(key(i), []byte("all"), result.Timestamp), got)
				}
			}
			t.Logf("idle: %.3f cores and %d MiB, against %.3f and %d; from the timestamp %s; from the write's answer %s; all the rest in %v",
				cores, mib, coresWithout, mibWithout, spread(fromTimestamp), spread(fromAnswer), time.Since(result.Timestamp.Time()).Round(time.Millisecond))
		})
	}
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	at := func(percent int) float64 { return times[(len(times)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f, p99 %.1f, most %.1f ms", at(50), at(99), at(100))
}
