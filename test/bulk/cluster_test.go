package bulk

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobserver"
	"github.com/tallowmere/waybill/internal/programs/cli"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/test/faults/node"
	"github.com/tallowmere/waybill/test/faults/proxy"
	"github.com/tallowmere/waybill/test/short"
)

var (
	large     = flag.Bool("large", false, "run at full size")
	firstPort = flag.Int("port", 0, "the first port to listen on; by default free ones are picked")
)

// patience is far more than any test needs on a slow machine.
const patience = 5 * time.Minute

// The nodes' collectors are told to keep to heapLimit, which they can only if the live heap does. The rest of the
// cap is for the engine's caches.
const (
	heapLimit    = "512MiB"
	memoryCapMiB = 1024
	// The kernel's limit on data also counts what is mapped and not in use, which has been 380 MiB.
	dataLimitMiB = memoryCapMiB + 512
)

// sized returns the figure for the size of run that was asked for.
func sized(small, full int) int {
	if *large {
		return full
	}
	return small
}

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		if err := node.Run(os.Args[2:]); err != nil {
			panic(err)
		}
		return
	}
	if len(os.Args) > 1 && os.Args[1] == "start" {
		os.Exit(cli.Main())
	}
	if short.SkipsPackage() {
		return
	}
	if err := os.Setenv("AWS_EC2_METADATA_DISABLED", "true"); err != nil {
		panic(err)
	}
	m.Run()
}

// cluster is node processes, each behind a proxy.
type cluster struct {
	*waybill.DB
	t         *testing.T
	ctx       context.Context
	network   *proxy.Network
	nodes     []*dev.Process
	endpoints []string
}

var spare dev.SparePorts

func listen(t *testing.T) net.Listener {
	spare.Next = cmp.Or(spare.Next, *firstPort)
	l, err := spare.Listen()
	require.NoError(t, err)
	return l
}

func freeAddress(t *testing.T) string {
	l := listen(t)
	defer l.Close()
	return l.Addr().String()
}

// startCluster runs the fault suite's nodes, which tell the proxies whose connections are whose.
func startCluster(t *testing.T, nodes int) *cluster {
	return startClusterWith(t, nodes, func(i int, store string) []string {
		require.NoError(t, node.Conditions{}.Save(store+".conditions"))
		return []string{os.Args[0], "node", "--party", strconv.Itoa(i), "--conditions", store + ".conditions"}
	})
}

func startClusterWith(t *testing.T, nodes int, command func(i int, store string) []string) *cluster {
	t.Setenv("GOMEMLIMIT", heapLimit)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	c, dir := &cluster{t: t, ctx: ctx, network: proxy.NewNetwork()}, t.TempDir()
	t.Cleanup(c.network.Close)
	for i := range nodes {
		front, address, store := listen(t), freeAddress(t), filepath.Join(dir, strconv.Itoa(i))
		c.network.Forward(front, proxy.Party(i), address)
		c.endpoints = append(c.endpoints, front.Addr().String())
		c.nodes = append(c.nodes, &dev.Process{Log: store + ".log", Command: append(capped(command(i, store)),
			"--store", store, "--listen", address, "--http", freeAddress(t), "--advertise", front.Addr().String(),
		)})
	}
	for _, n := range c.nodes {
		n.Command = append(n.Command, "--join", strings.Join(c.endpoints, ","))
		require.NoError(t, n.Start())
		t.Cleanup(func() {
			assert.NoError(t, n.Crashed())
			n.Kill()
		})
	}
	_, err := waybill.Init(ctx, c.endpoints[:1])
	require.NoError(t, err)
	c.DB, err = waybill.Open(ctx, c.endpoints)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	c.awaitHealth()
	return c
}

// capped has the kernel end a node that needs far more memory than the cap.
func capped(command []string) []string {
	if raced || runtime.GOOS != "linux" {
		return command
	}
	return append([]string{"prlimit", fmt.Sprintf("--data=%d", dataLimitMiB<<20)}, command...)
}

func (c *cluster) awaitHealth() {
	require.Eventually(c.t, func() bool {
		status, err := c.Status(c.ctx)
		return err == nil && status.Healthy && len(status.Nodes) == len(c.nodes)
	}, patience, 100*time.Millisecond)
}

// number returns the cluster's number for the node at an index.
func (c *cluster) number(node int) int {
	nodes, err := c.Nodes(c.ctx)
	require.NoError(c.t, err)
	return nodes[slices.IndexFunc(nodes, func(n waybill.Node) bool { return n.Address == c.endpoints[node] })].ID
}

// requireMemoryBelow fails if any node has ever had more memory. Only Linux tells.
func (c *cluster) requireMemoryBelow(mib int) {
	most := 0
	for _, n := range c.nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		if found := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status); found != nil {
			kib, _ := strconv.Atoi(string(found[1]))
			most = max(most, kib>>10)
		}
	}
	c.t.Logf("the largest node had %d MiB", most)
	if !raced {
		require.Less(c.t, most, mib)
	}
}

// backupURL starts a blob server, which no link slows. It answers 503 to the requests that refuse picks, if that is set.
func (c *cluster) backupURL(refuse func(*http.Request) bool) string {
	handler, err := blobserver.Open(c.t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refuse != nil && refuse(r) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			handler.ServeHTTP(w, r)
		}
	}))
	c.t.Cleanup(server.Close)
	return "s3://backups/bulk?endpoint=" + server.URL
}

const rowBytes = 250

// randomRows yields about so many bytes of rows, in no order and with values that do not compress. They are the same each time.
func randomRows(prefix string, bytes int) iter.Seq2[waybill.Row, error] {
	return randomRowsOf(rowBytes, prefix, bytes)
}

func randomRowsOf(rowBytes int, prefix string, bytes int) iter.Seq2[waybill.Row, error] {
	return func(yield func(waybill.Row, error) bool) {
		var seed [32]byte
		copy(seed[:], prefix)
		random, value := rand.NewChaCha8(seed), make([]byte, rowBytes-len(prefix)-16)
		for range bytes / rowBytes {
			_, _ = random.Read(value) // never fails
			if !yield(waybill.Row{Key: fmt.Appendf(nil, "%s%016x", prefix, random.Uint64()), Value: value}, nil) {
				return
			}
		}
	}
}

func (c *cluster) requireRows(prefix string, rows int) {
	sum, err := c.Fingerprint(c.ctx, waybill.Prefix(prefix))
	require.NoError(c.t, err)
	require.EqualValues(c.t, rows, sum.Rows)
}
