//go:build clients

package clients

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	goclient "github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

var (
	seconds   = flag.Int("seconds", 0, "measure each rate for so long")
	nodeCPUs  = flag.String("node-cpus", "", "keep the nodes to these CPUs, such as 0-5")
	shipments = flag.Int("shipments", 100_000, "how many TestNodesCost loads; with fewer, the hottest is hotter")
	offered   = flag.String("rates", "20000,60000,120000", "the requests a second that TestNodesCost offers")
	profiles  = flag.String("profiles", "", "a directory for the nodes' CPU profiles of each run of TestNodesCost")
)

func measuring(t *testing.T) {
	if *seconds == 0 {
		t.Skip("it only measures; give -seconds")
	}
}

// coreSeconds returns the CPU time that the nodes have used.
func (c *cluster) coreSeconds(t *testing.T) (total float64) {
	const userTicks, systemTicks, ticksPerSecond = 13, 14, 100
	for _, node := range c.Nodes {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID))
		require.NoError(t, err)
		fields := strings.Fields(string(stat))
		total += float64(number(fields[userTicks])+number(fields[systemTicks])) / ticksPerSecond
	}
	return total
}

// watch lets a run's time pass, and profiles the nodes meanwhile if that was asked for.
func (c *cluster) watch(t *testing.T, run string) {
	if *profiles == "" {
		time.Sleep(time.Duration(*seconds) * time.Second)
		return
	}
	var all errgroup.Group
	for i, node := range c.Nodes {
		all.Go(func() error {
			resp, err := http.Get(fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", node.HTTP, *seconds))
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			profile, err := io.ReadAll(resp.Body)
			return errors.Join(err, os.WriteFile(fmt.Sprintf("%s/%s-%d.pprof", *profiles, run, i+1), profile, 0o600))
		})
	}
	require.NoError(t, all.Wait())
}

func (c *cluster) spreadLeases(t *testing.T, splits []string) {
	for i, key := range splits {
		command(t, "range", "transfer-lease", key, "--to", strconv.Itoa(1+i%3), "--endpoints", c.Endpoints[0])
	}
}

// TestNodesCost offers the ledger mix through the Go client and through the batched stream in turn, and prints the nodes' CPU time for a request.
// A way that has fallen far behind is offered no more.
func TestNodesCost(t *testing.T) {
	measuring(t)
	c := startCluster(t, 3)
	direct := goclient.New(c.db)
	l, splits := c.loadLedger(t, "cost", direct, uint32(*shipments), 150)
	c.spreadLeases(t, splits)
	stores := []ledger.Store{direct, openStreams(t, c.Endpoints, direct)}
	for i, rate := range append([]string{"20000"}, strings.Split(*offered, ",")...) {
		for j, name := range []string{"go", "stream"} {
			if stores[j] == nil {
				continue
			}
			l.SendThrough(stores[j])
			before, traffic := c.coreSeconds(t), l.Start(t.Context(), float64(number(rate)))
			c.watch(t, name+"-"+rate)
			tally := traffic.Stop().Calm
			if i > 0 { // The first only warms up.
				fmt.Printf("%s at %s/s: %.1f us, p99 %v and %v, %d missed\n",
					name, rate, (c.coreSeconds(t)-before)*1e6/float64(tally.Requests),
					tally.Read(99).Round(100*time.Microsecond), tally.Txn(99).Round(time.Millisecond), tally.Misses)
				if tally.Read(99) > 200*time.Millisecond {
					stores[j] = nil
				}
			}
		}
	}
	count, findings := l.Violations()
	require.Zero(t, count, findings)
}

// TestWaitingCallers prints the rate of callers that each wait for one get before the next, whom a node's gaps would slow.
func TestWaitingCallers(t *testing.T) {
	measuring(t)
	store := openStreams(t, startCluster(t, 1).Endpoints, nil)
	for _, callers := range []int{8, 64} {
		var all errgroup.Group
		var gets atomic.Int64
		end := time.Now().Add(time.Duration(*seconds) * time.Second)
		for i := range callers {
			all.Go(func() (err error) {
				for key := fmt.Append(nil, "waiting/", i); err == nil && time.Now().Before(end); gets.Add(1) {
					_, err = store.Get(t.Context(), key)
				}
				return err
			})
		}
		require.NoError(t, all.Wait())
		fmt.Printf("%d waiting callers: %d/s\n", callers, gets.Load()/int64(*seconds))
	}
}

// TestClientsRates has each client's own callers read, or read and write, one of many keys at a time.
func TestClientsRates(t *testing.T) {
	measuring(t)
	const keys = 20_000
	c := startCluster(t, 3)
	_, err := c.db.Update(t.Context(), func(tx *waybill.Tx) (err error) {
		for i := range keys {
			err = errors.Join(err, tx.Put([]byte(fmt.Sprint("rate/", i)), make([]byte, 200)))
		}
		return err
	})
	require.NoError(t, err)
	for _, l := range languages {
		db := startDriver(t, l)
		s := &stage{T: t, client: db.open(t, c.addresses(db), patient, 5*time.Second, "")}
		for _, kind := range []string{"get", "update"} {
			s.ok("time", kind, []byte("rate/"), keys, 64, 1) // to warm up
			for _, callers := range []int{1, 64} {
				got := s.ok("time", kind, []byte("rate/"), keys, callers, *seconds)
				fmt.Printf("%s %s x%d: %d/s, p50 %s us, p99 %s us\n", l.name, kind, callers, number(got[0])/uint64(*seconds), got[1], got[2])
			}
		}
	}
}
