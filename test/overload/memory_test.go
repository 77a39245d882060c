//go:build linux

package overload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

// The nodes keep their heaps to heapLimit, as they would by themselves under a cap of memoryCap MiB.
var heapLimit = flag.String("heap", "700MiB", "the nodes' GOMEMLIMIT")

const memoryCap = 1024

func startCapped(t *testing.T) *cluster {
	t.Setenv("GOMEMLIMIT", *heapLimit)
	c := startCluster(t)
	t.Cleanup(func() {
		t.Logf("the largest node had %d MiB", c.peakMiB())
		assert.Less(t, c.peakMiB(), memoryCap)
	})
	return c
}

func (c *cluster) post(path string, body io.Reader) (status int, answer string) {
	resp, err := http.Post("http://"+c.Nodes[0].HTTP+path, "application/json", body)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body) // the callers look at what came
	return resp.StatusCode, string(text)
}

// writes returns a transaction of about size bytes.
func writes(size int, item func(i int) string) []byte {
	body := fmt.Appendf(nil, `{"then":[%s`, item(0))
	for i := 1; len(body) < size; i++ {
		body = append(append(body, ','), item(i)...)
	}
	return append(body, "]}"...)
}

func TestHugeBodiesAreRefusedWithinTheCap(t *testing.T) {
	c := startCapped(t)
	const size = 120 << 20
	for name, body := range map[string]func() []byte{
		"empty writes": func() []byte { return writes(size, func(int) string { return "{}" }) },
		"small rows": func() []byte {
			return writes(size, func(i int) string { return fmt.Sprintf(`{"put":{"key":"k%09d","value":"v"}}`, i) })
		},
		"one value": func() []byte {
			return writes(0, func(int) string { return `{"put":{"key":"k","value":"` + strings.Repeat("v", size) + `"}}` })
		},
	} {
		status, answer := c.post("/v1/txn", bytes.NewReader(body()))
		require.Equal(t, http.StatusBadRequest, status, "%s: %s", name, answer)
	}
}

func TestManyLargeTransactionsAllCommitWithinTheCap(t *testing.T) {
	c := startCapped(t)
	const each, rows = 20, 8
	value := strings.Repeat("v", api.MaxValueBytes)
	var calls sync.WaitGroup
	for i := range each {
		db, txn := c.open(), waybill.NewTxn()
		for row := range rows {
			txn.Put(fmt.Appendf(nil, "go/%d/%d", i, row), []byte(value))
		}
		calls.Go(func() {
			_, err := db.Exec(t.Context(), txn)
			assert.NoError(t, err)
		})
		calls.Go(func() {
			status, answer := c.post("/v1/txn", bytes.NewReader(writes(rows*len(value), func(row int) string {
				return fmt.Sprintf(`{"put":{"key":"http/%d/%d","value":"%s"}}`, i, row, value)
			})))
			assert.Equal(t, http.StatusOK, status, answer)
		})
	}
	calls.Wait()
}

const (
	unreadScans = 1500
	scannedRows = 20_000
)

func (c *cluster) fill() {
	db, value := c.open(), bytes.Repeat([]byte("v"), 1000)
	for first := 0; first < scannedRows; first += 1000 {
		txn := waybill.NewTxn()
		for n := range 1000 {
			txn.Put(account(first+n), value)
		}
		_, err := db.Exec(c.t.Context(), txn)
		require.NoError(c.t, err)
	}
}

// requireServing checks that the node answers other calls, large ones too.
func (c *cluster) requireServing() {
	time.Sleep(2 * time.Second) // for the scans to fill their sockets
	status, answer := c.post("/v1/txn", strings.NewReader(`{"then":[{"put":{"key":"other","value":"`+strings.Repeat("v", 100_000)+`"}}]}`))
	require.Equal(c.t, http.StatusOK, status, answer)
	status, answer = c.post("/v1/scan", strings.NewReader(`{"prefix":"account/"}`))
	require.Equal(c.t, http.StatusOK, status, answer)
	require.Equal(c.t, scannedRows+1, strings.Count(answer, "\n"))
}

func TestUnreadHTTPScansStayWithinTheCapAndCanBeReadLater(t *testing.T) {
	c := startCapped(t)
	c.fill()
	var scans []*bufio.Reader
	for range unreadScans {
		conn, err := net.Dial("tcp", c.Nodes[0].HTTP)
		require.NoError(t, err)
		defer conn.Close()
		req, err := http.NewRequest(http.MethodPost, "http://"+c.Nodes[0].HTTP+"/v1/scan", strings.NewReader("{}"))
		require.NoError(t, err)
		require.NoError(t, req.Write(conn))
		scans = append(scans, bufio.NewReader(conn))
	}
	for _, scan := range scans {
		_, err := scan.Peek(1)
		require.NoError(t, err)
	}
	c.requireServing()

	resp, err := http.ReadResponse(scans[0], nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	var line struct {
		Key  string
		Done bool
	}
	lines := json.NewDecoder(resp.Body)
	for n := range scannedRows {
		require.NoError(t, lines.Decode(&line))
		require.Equal(t, string(account(n)), line.Key)
	}
	require.NoError(t, lines.Decode(&line))
	require.True(t, line.Done, "the row that was written meanwhile is not in the snapshot")
}

func TestUnreadGRPCScansStayWithinTheCapAndCanBeReadLater(t *testing.T) {
	c := startCapped(t)
	c.fill()
	conn, err := grpc.NewClient(c.Nodes[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer conn.Close()
	var scans []api.KV_ScanClient
	for range unreadScans {
		scan, err := api.NewKVClient(conn).Scan(t.Context(), &api.ScanRequest{Reverse: true})
		require.NoError(t, err)
		scans = append(scans, scan)
	}
	for _, scan := range scans {
		_, err := scan.Header()
		require.NoError(t, err)
	}
	c.requireServing()

	left := scannedRows
	for resp, err := scans[0].Recv(); !errors.Is(err, io.EOF); resp, err = scans[0].Recv() {
		require.NoError(t, err)
		for _, row := range resp.Rows {
			left--
			require.Equal(t, account(left), row.Key)
		}
	}
	require.Zero(t, left)
}
