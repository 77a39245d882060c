//go:build linux

package overload

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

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

func tinyKey(i int) []byte {
	return []byte{'0' + byte(i>>18&63), '0' + byte(i>>12&63), '0' + byte(i>>6&63), '0' + byte(i&63)}
}

func tinyRow(i int) string { return fmt.Sprintf(`{"put":{"key":%q,"value":""}}`, tinyKey(i)) }

func (c *cluster) stub(node int, options ...grpc.DialOption) api.KVClient {
	conn, err := grpc.NewClient(c.Nodes[node].Address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	return api.NewKVClient(conn)
}

func TestHugeBodiesAreRefusedWithinTheCap(t *testing.T) {
	c := startCluster(t)
	const size = 120 << 20
	for name, body := range map[string]func() []byte{
		"empty writes": func() []byte { return writes(size, func(int) string { return "{}" }) },
		"small rows": func() []byte {
			return writes(size, func(i int) string { return fmt.Sprintf(`{"put":{"key":"k%09d","value":"v"}}`, i) })
		},
		"tiny rows": func() []byte { return writes(size, tinyRow) },
		"one value": func() []byte {
			return writes(0, func(int) string { return `{"put":{"key":"k","value":"` + strings.Repeat("v", size) + `"}}` })
		},
	} {
		status, answer := c.post("/v1/txn", bytes.NewReader(body()))
		require.Equal(t, http.StatusBadRequest, status, "%s: %s", name, answer)
	}
}

func TestManyLargeTransactionsAllCommitWithinTheCap(t *testing.T) {
	c := startCluster(t)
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

// mostRows returns how many rows the nodes' memory allows in a transaction, as their refusal says.
func (c *cluster) mostRows() int {
	txn := waybill.NewTxn()
	txn.Gets = slices.Repeat([][]byte{[]byte("k")}, api.MaxTxnRows)
	_, err := c.open().Exec(c.t.Context(), txn)
	if err == nil {
		return api.MaxTxnRows
	}
	require.ErrorIs(c.t, err, waybill.ErrInvalid)
	rows, err := strconv.Atoi(regexp.MustCompile(`\d+`).FindString(err.Error()))
	require.NoError(c.t, err)
	return rows
}

// largestBody returns 120 MiB of JSON for as many bytes as a transaction may have, with every byte of its values escaped.
func largestBody(first, rows int) []byte {
	value, body := strings.Repeat(`\u0001`, api.MaxTxnBytes/rows-len(tinyKey(0))), []byte(`{"then":[`)
	for i := range rows {
		body = fmt.Appendf(body, "%*s", 120<<20/rows, fmt.Sprintf(`{"put":{"key":%q,"value":"%s"}},`, tinyKey(first+i), value))
	}
	return append(body[:len(body)-1], "]}"...)
}

func TestTheLargestValidBodyCommitsWithinTheCap(t *testing.T) {
	c := startCluster(t)
	rows := c.mostRows()
	body, began := largestBody(0, rows), time.Now()
	status, answer := c.post("/v1/txn", bytes.NewReader(body))
	t.Logf("%d rows in %d MiB took %v", rows, len(body)>>20, time.Since(began))
	require.Equal(t, http.StatusOK, status, answer)
	c.requireRows(rows)
}

// A holder cannot make another node's request wait.
func TestTheMostRowsThroughEveryNodeAtOnceCommitWithinTheCap(t *testing.T) {
	c := startCluster(t)
	rows := c.mostRows()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var calls sync.WaitGroup
	for i := range c.Nodes {
		stub, req := c.stub(i), &api.TxnRequest{}
		for row := range rows {
			req.Writes = append(req.Writes, &api.TxnRequest_Write{Key: tinyKey(i*rows + row), Value: make([]byte, api.MaxTxnBytes/rows-len(tinyKey(0)))})
		}
		calls.Go(func() {
			_, err := stub.Txn(ctx, req)
			assert.NoError(t, err)
		})
	}
	calls.Wait()
	c.requireRows(len(c.Nodes) * rows)
}

func (c *cluster) requireRows(rows int) {
	sum, err := c.open().Fingerprint(c.t.Context(), waybill.Span{})
	require.NoError(c.t, err)
	require.EqualValues(c.t, rows, sum.Rows)
}

// Their bytes would all fit at once, but not their rows.
func TestManyTransactionsOfTinyRowsAllCommitWithinTheCap(t *testing.T) {
	c := startCluster(t)
	const each, rows = 10, 100_000
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var calls sync.WaitGroup
	for i := range each {
		db, txn, stub, req := c.open(), waybill.NewTxn(), c.stub(i%len(c.Nodes)), &api.TxnRequest{}
		for row := range rows {
			txn.Put(tinyKey(2*i*rows+row), nil)
			req.Writes = append(req.Writes, &api.TxnRequest_Write{Key: tinyKey((2*i+1)*rows + row)})
		}
		calls.Go(func() {
			_, err := db.Exec(ctx, txn)
			assert.NoError(t, err)
		})
		calls.Go(func() {
			_, err := stub.Txn(ctx, req)
			assert.NoError(t, err)
		})
	}
	calls.Wait()
	c.requireRows(2 * each * rows)
}

// Together they are twice the cap. Each fails its condition, which spares the disk.
func TestManyLargeGRPCRequestsAreAllAnsweredWithinTheCap(t *testing.T) {
	c := startCluster(t)
	req := &api.TxnRequest{Conditions: []*api.TxnRequest_Condition{{Key: []byte("absent"), Value: []byte("v")}}}
	for i := range 8 {
		req.Writes = append(req.Writes, &api.TxnRequest_Write{Key: tinyKey(i), Value: make([]byte, api.MaxValueBytes)})
	}
	message, err := proto.Marshal(req)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	stub := c.stub(0, grpc.WithDefaultCallOptions(grpc.ForceCodec(sameMessage(message))))
	var calls sync.WaitGroup
	for range 256 {
		calls.Go(func() {
			_, err := stub.Txn(ctx, req)
			assert.ErrorContains(t, err, "is not met")
		})
	}
	calls.Wait()
}

// sameMessage spares the test a copy of it for each call.
type sameMessage []byte

func (sameMessage) Name() string                  { return "proto" }
func (m sameMessage) Marshal(any) ([]byte, error) { return m, nil }
func (sameMessage) Unmarshal(data []byte, v any) error {
	return proto.Unmarshal(data, v.(proto.Message))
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
	c := startCluster(t)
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
	c := startCluster(t)
	c.fill()
	stub := c.stub(0, grpc.WithStaticStreamWindowSize(64<<10))
	var scans []api.KV_ScanClient
	for range unreadScans {
		scan, err := stub.Scan(t.Context(), &api.ScanRequest{Reverse: true})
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

// Package coordinate's own test judges their cost.
func TestSixteenThousandCommitsAcrossRangesAllSucceedWithinTheCap(t *testing.T) {
	c := startCluster(t)
	db, rows := c.open(), 0
	require.NoError(t, db.Split(t.Context(), []byte("a"), []byte("z")))
	for node, key := range []string{"a", "z"} {
		require.NoError(t, db.TransferLease(t.Context(), []byte(key), c.Nodes[node].ID))
	}
	for _, commits := range []int{4000, 16_000} {
		var calls sync.WaitGroup
		began := time.Now()
		for range commits {
			txn := waybill.NewTxn().Add(fmt.Appendf(nil, "a%d", rows), 1).Add(fmt.Appendf(nil, "z%d", rows), 1)
			rows += 2
			calls.Go(func() {
				_, err := db.Exec(t.Context(), txn)
				assert.NoError(t, err)
			})
		}
		calls.Wait()
		t.Logf("%d commits took %v", commits, time.Since(began))
	}
	c.requireRows(rows)
}
