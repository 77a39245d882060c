package gateway_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

type batch struct {
	t      *testing.T
	stream grpc.BidiStreamingClient[api.Calls, api.Answers]
	node   uint32
	lastID uint64
}

func openBatch(t *testing.T, addr string) *batch {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	stream, err := api.NewBatchClient(conn).Stream(t.Context())
	require.NoError(t, err)
	greeting, err := stream.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, greeting.Cluster)
	return &batch{t: t, stream: stream, node: greeting.Node}
}

// all sends calls in one message, and returns their answers in order.
func (b *batch) all(calls ...*api.Call) []*api.Answer {
	first := b.lastID + 1
	for _, call := range calls {
		b.lastID++
		call.Id = b.lastID
	}
	require.NoError(b.t, b.stream.Send(&api.Calls{Calls: calls}))
	answers := make([]*api.Answer, len(calls))
	for left := len(calls); left > 0; {
		got, err := b.stream.Recv()
		require.NoError(b.t, err)
		for _, answer := range got.Answers {
			require.Nil(b.t, answers[answer.Id-first])
			answers[answer.Id-first] = answer
			left--
		}
	}
	return answers
}

func (b *batch) ok(call *api.Call) *api.Answer {
	b.t.Helper()
	answer := b.all(call)[0]
	require.Nil(b.t, answer.Error)
	return answer
}

func (b *batch) step(s *api.Step) *api.Answer {
	b.t.Helper()
	return b.ok(&api.Call{Step: s})
}

func (b *batch) put(key string, value []byte) uint64 {
	return b.ok(&api.Call{Txn: &api.TxnRequest{Writes: put(key, value)}}).Txn.Timestamp
}

func getCall(key string) *api.Call {
	return &api.Call{Get: &api.GetRequest{Key: []byte(key)}, Hint: true}
}

func list(names ...string) (all [][]byte) {
	for _, name := range names {
		all = append(all, []byte(name))
	}
	return all
}

func TestBatchAnswersEachCallAndHintsAtTheHolder(t *testing.T) {
	t.Parallel()
	// A new cluster would spread its leases meanwhile, and two nodes could each answer as the holder.
	c := servertest.Start(t, 3, func(c *server.Config) { c.Limits.NoLevelling = true })
	streams := map[uint32]*batch{}
	var b *batch
	for _, addr := range c.Endpoints() {
		b = openBatch(t, addr)
		streams[b.node] = b
	}
	large := bytes.Repeat([]byte("x"), api.MaxValueBytes)
	written := b.put("small", []byte("1"))
	b.put("large", large)
	var hinted, silent []uint32
	for _, b := range streams {
		answers := b.all(getCall("small"), getCall("absent"), getCall(""), &api.Call{}, getCall("large"), &api.Call{Count: &api.CountRequest{}})
		require.Equal(t, "1", string(answers[0].Rows[0].Value))
		require.Equal(t, written, answers[0].Rows[0].Timestamp)
		require.True(t, answers[1].Rows[0].Absent)
		require.Equal(t, api.Code_INVALID, answers[2].Error.GetCode())
		require.Equal(t, api.Code_INVALID, answers[3].Error.GetCode())
		require.Equal(t, large, answers[4].Rows[0].Value)
		require.EqualValues(t, 2, answers[5].Count)
		if hint := answers[0].Hint; hint != nil {
			hinted = append(hinted, hint.Node)
			require.Empty(t, hint.Span.To)
		} else {
			silent = append(silent, b.node)
		}
	}
	require.Len(t, silent, 1, "only the holder gives no hint")
	require.Equal(t, []uint32{silent[0], silent[0]}, hinted)
}

func TestBatchAnswersWhileTheLeaseMovesAndItsHintsFollow(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3)
	var streams []*batch
	for _, addr := range c.Endpoints() {
		streams = append(streams, openBatch(t, addr))
	}
	for move := range 9 {
		to := move % 3
		for began, followed := time.Now(), 0; followed < len(streams); {
			require.Less(t, time.Since(began), servertest.Patience, "the hints do not follow the lease")
			var moving sync.WaitGroup
			moving.Go(func() {
				_, _ = c.KV(to).Router().Do(t.Context(), &wire.Request{Key: keys.User([]byte("key")), TransferLease: &wire.TransferLease{Store: c.Node(to).Store()}})
			})
			followed = 0
			for i, b := range streams {
				written := streams[(i+1)%3].put("key", []byte{byte(move)})
				answer := b.ok(getCall("key"))
				require.Equal(t, written, answer.Rows[0].Timestamp)
				require.Equal(t, []byte{byte(move)}, answer.Rows[0].Value)
				require.NotEqual(t, b.node, answer.Hint.GetNode())
				if cmp.Or(answer.Hint.GetNode(), b.node) == streams[to].node {
					followed++
				}
			}
			moving.Wait()
		}
	}
}

// Gets that are answered from memory share their messages and buffers, and a message with those that are not.
func TestBatchKeepsManyGetsApart(t *testing.T) {
	t.Parallel()
	b := openBatch(t, servertest.Start(t, 1).Endpoints()[0])
	want := []*api.KeyValue{{Key: []byte("absent"), Absent: true}}
	for i, size := range []int{0, 1, 200, 2048, 2049, 5000} {
		key, value := strings.Repeat("k", 1+50*i), bytes.Repeat([]byte{byte(i)}, size)
		want = append(want, &api.KeyValue{Key: []byte(key), Value: value, Timestamp: b.put(key, value)})
	}
	for round := range 3 {
		calls := make([]*api.Call, 1000)
		for i := range calls {
			calls[i] = getCall(string(want[(i+round)%len(want)].Key))
		}
		for i, answer := range b.all(calls...) {
			require.Len(t, answer.Rows, 1, answer.Error)
			require.True(t, proto.Equal(want[(i+round)%len(want)], answer.Rows[0]), answer)
			require.GreaterOrEqual(t, answer.Timestamp, max(1, answer.Rows[0].Timestamp))
		}
	}
}

func TestBatchScansAPageAtATimeInOneSnapshot(t *testing.T) {
	t.Parallel()
	b := openBatch(t, servertest.Start(t, 1, func(c *server.Config) { c.Limits.PageBytes = 64 << 10 }).Endpoints()[0])
	for i := range 10 {
		b.put(fmt.Sprint(i), make([]byte, 100<<10))
	}
	for _, inTxn := range []bool{false, true} {
		got, pages, txn := "", 0, uint64(0)
		for scan := (&api.ScanRequest{Span: &api.KeySpan{}, Reverse: true}); scan.Span != nil; pages++ {
			var answer *api.Answer
			if inTxn {
				answer = b.step(&api.Step{Transaction: txn, ReadOnly: true, Scan: scan})
				if txn == 0 {
					txn = answer.Id
				}
			} else {
				answer = b.ok(&api.Call{Scan: scan})
				scan.AsOf = answer.Timestamp
				b.ok(&api.Call{Txn: &api.TxnRequest{Writes: put("0", nil)}})
			}
			for _, row := range answer.Rows {
				require.Equal(t, inTxn && row.Key[0] == '0', len(row.Value) == 0)
				got += string(row.Key)
			}
			scan.Span = answer.Rest
		}
		require.Equal(t, "9876543210", got)
		require.Greater(t, pages, 2)
	}
}

func TestBatchTransactionRunsAgainAfterAConflict(t *testing.T) {
	t.Parallel()
	b := openBatch(t, servertest.Start(t, 1).Endpoints()[0])
	txn := b.step(&api.Step{Keys: list("a")}).Id
	b.put("a", []byte("other"))
	require.True(t, b.step(&api.Step{Transaction: txn, Writes: put("b", []byte("stale")), Commit: true}).Again)

	read := b.step(&api.Step{Transaction: txn, Writes: put("c", []byte("own")), Keys: list("a", "b", "c")})
	require.Equal(t, "other", string(read.Rows[0].Value))
	require.True(t, read.Rows[1].Absent)
	require.Equal(t, "own", string(read.Rows[2].Value))
	at := b.step(&api.Step{Transaction: txn, Commit: true}).Timestamp
	require.Equal(t, at, b.ok(getCall("c")).Rows[0].Timestamp)
	require.Equal(t, api.Code_ABORTED, b.all(&api.Call{Step: &api.Step{Transaction: txn, Commit: true}})[0].Error.GetCode())
}

// P4: the ID that a run was told is the one under which it commits, even if it writes nothing in that key's range.
func TestBatchTransactionIsSettledByItsID(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3)
	require.NoError(t, c.KV(0).Router().Split(t.Context(), keys.User([]byte("m")), true))
	b, other := openBatch(t, c.Endpoints()[0]), openBatch(t, c.Endpoints()[1])
	status := func(id string) *api.TxnStatusResponse {
		return other.ok(&api.Call{Status: &api.TxnStatusRequest{Id: id}}).Status
	}
	for _, first := range []*api.Step{{Keys: list("a"), ForUpdate: true}, {Name: []byte("a")}} {
		begun := b.step(first)
		at := b.step(&api.Step{Transaction: begun.Id, Writes: put("z", []byte("kept")), Commit: true}).Timestamp
		require.Equal(t, at, status(begun.TxnId).Timestamp)

		begun = b.step(first)
		require.Equal(t, api.TxnStatusResponse_ABORTED, status(begun.TxnId).State)
		require.True(t, b.step(&api.Step{Transaction: begun.Id, Writes: put("z", []byte("late")), Commit: true}).Again)
		require.Equal(t, "kept", string(b.ok(getCall("z")).Rows[0].Value))
	}
}

func TestBatchEndsAtARepeatedCallOrWithItsCaller(t *testing.T) {
	t.Parallel()
	addr := servertest.Start(t, 1).Endpoints()[0]
	ending := func(b *batch) (err error) {
		for err == nil {
			var got *api.Answers
			got, err = b.stream.Recv()
			require.Empty(t, got.GetAnswers())
		}
		return err
	}
	b := openBatch(t, addr)
	repeated := getCall("a")
	b.ok(repeated)
	require.NoError(t, b.stream.Send(&api.Calls{Calls: []*api.Call{repeated}}))
	require.True(t, api.HasCode(ending(b), api.Code_INVALID))

	b = openBatch(t, addr)
	b.step(&api.Step{Writes: put("a", nil), Name: []byte("a")})
	require.NoError(t, b.stream.CloseSend())
	require.Equal(t, io.EOF, ending(b))
	require.True(t, openBatch(t, addr).ok(getCall("a")).Rows[0].Absent)
}

func TestGetManyAndCountOverHTTP(t *testing.T) {
	h := startHTTP(t)
	large := strings.Repeat("x", api.MaxValueBytes)
	first := h.field(h.post("/v1/txn", `{"then":[{"put":{"key":"a","value":"1"}},{"put":{"key":"b","value":"`+large+`"}}]}`, http.StatusOK), "timestamp")
	h.post("/v1/txn", `{"then":[{"delete":{"key":"a"}}]}`, http.StatusOK)

	stamp := h.field(h.post("/v1/now", "", http.StatusOK), "stamp")
	require.JSONEq(t, `{"rows":[{"key":"c","absent":true},{"key":"a","value":"1","timestamp":"`+first+`"}],"read_timestamp":"`+first+`","stamp":"`+stamp+`"}`,
		h.post("/v1/get", `{"keys":[{"key":"c"},{"key":"a"}],"as_of":"`+first+`"}`, http.StatusOK).Body.String())
	require.Contains(t, h.post("/v1/get", `{"keys":[{"key":"a"},{"key":"b"}]}`, http.StatusOK).Body.String(), `{"key":"a","absent":true},{"key":"b","value":"`+large)
	require.Contains(t, h.post("/v1/get", `{"keys":[`+strings.Repeat(`{"key":"b"},`, 16)+`{"key":"b"}]}`, http.StatusBadRequest).Body.String(), "16 MiB")
	require.Contains(t, h.post("/v1/get", `{"keys":[`+strings.Repeat(`{"key":"c"},`, 10_000)+`{"key":"c"}]}`, http.StatusBadRequest).Body.String(), "10000 keys")
	h.post("/v1/get", `{"key":"a","keys":[{"key":"b"}]}`, http.StatusBadRequest)

	require.JSONEq(t, `{"rows":1}`, h.post("/v1/count", `{}`, http.StatusOK).Body.String())
	require.JSONEq(t, `{"rows":2}`, h.post("/v1/count", `{"as_of":"`+first+`"}`, http.StatusOK).Body.String())
	require.JSONEq(t, `{"rows":0}`, h.post("/v1/count", `{"prefix":"a"}`, http.StatusOK).Body.String())
}

func TestOpenTransactionsAreBoundedAndEndWithTheirStream(t *testing.T) {
	t.Parallel()
	addr := servertest.Start(t, 1).Endpoints()[0]
	// fill leaves transactions open, each with a large write, until one is refused.
	fill := func(b *batch) (open int) {
		for ; open < 2000; open++ {
			step := &api.Step{Writes: put("a", make([]byte, api.MaxValueBytes)), Name: []byte("a")}
			if refusal := b.all(&api.Call{Step: step, TimeoutMs: 600_000})[0].Error; refusal != nil {
				require.Equal(t, api.Code_OVERLOADED, refusal.Code)
				return open
			}
		}
		require.Fail(t, "the node keeps 2 GB for one connection")
		return open
	}
	greedy := openBatch(t, addr)
	open := fill(greedy)
	other := openBatch(t, addr)
	other.step(&api.Step{Transaction: other.step(&api.Step{Keys: list("a"), ForUpdate: true}).Id, Writes: put("a", nil), Commit: true})

	require.NoError(t, greedy.stream.CloseSend())
	for _, err := greedy.stream.Recv(); err == nil; {
		_, err = greedy.stream.Recv()
	}
	require.GreaterOrEqual(t, fill(other), open-1)
}
