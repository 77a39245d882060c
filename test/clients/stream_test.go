//go:build clients

package clients

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// streamStore makes the calls that the Python and Java clients do, but cheaply enough to fill the nodes. It tries nothing twice.
type streamStore struct {
	ledger.Store // for loads and audits
	streams      map[uint32]*stream

	mu    sync.RWMutex
	hints []*api.Hint
}

type stream struct {
	filled chan struct{}

	mu      sync.Mutex
	lastID  uint64
	unsent  []*api.Call
	pending map[uint64]chan *api.Answer
}

func openStreams(t *testing.T, endpoints []string, rest ledger.Store) *streamStore {
	s := &streamStore{Store: rest, streams: map[uint32]*stream{}}
	for _, address := range endpoints {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		batch, err := api.NewBatchClient(conn).Stream(t.Context())
		require.NoError(t, err)
		greeting, err := batch.Recv()
		require.NoError(t, err)
		st := &stream{filled: make(chan struct{}, 1), pending: map[uint64]chan *api.Answer{}}
		s.streams[greeting.Node] = st
		go st.write(batch)
		go st.read(batch)
	}
	return s
}

func (st *stream) write(batch api.Batch_StreamClient) {
	for {
		select {
		case <-st.filled:
		case <-batch.Context().Done():
			return
		}
		st.mu.Lock()
		calls := st.unsent
		st.unsent = nil
		st.mu.Unlock()
		for some := range slices.Chunk(calls, 100) {
			_ = batch.Send(&api.Calls{Calls: some}) // Its callers run out of time.
		}
	}
}

func (st *stream) read(batch api.Batch_StreamClient) {
	for message, err := batch.Recv(); err == nil; message, err = batch.Recv() {
		st.mu.Lock()
		for _, answer := range message.Answers {
			st.pending[answer.Id] <- answer
			delete(st.pending, answer.Id)
		}
		st.mu.Unlock()
	}
}

func (s *streamStore) call(ctx context.Context, st *stream, call *api.Call) (*api.Answer, error) {
	answered := make(chan *api.Answer, 1)
	st.mu.Lock()
	st.lastID++
	call.Id, call.Hint = st.lastID, true
	st.unsent, st.pending[call.Id] = append(st.unsent, call), answered
	st.mu.Unlock()
	pace.Signal(st.filled)
	select {
	case answer := <-answered:
		if answer.Error != nil {
			return nil, answer.Error
		}
		if hint := answer.Hint; hint != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			if i, known := s.find(hint.Span.From); known {
				s.hints[i] = hint
			} else {
				s.hints = slices.Insert(s.hints, i, hint)
			}
		}
		return answer, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *streamStore) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(s.hints, key, func(h *api.Hint, key []byte) int { return bytes.Compare(h.Span.From, key) })
}

func (s *streamStore) holder(key []byte) *stream {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if i, _ := s.find(span.Next(key)); i > 0 {
		if h := s.hints[i-1]; len(h.Span.To) == 0 || bytes.Compare(key, h.Span.To) < 0 {
			return s.streams[h.Node]
		}
	}
	return s.streams[1]
}

func (s *streamStore) Get(ctx context.Context, key []byte) (ledger.Row, error) {
	answer, err := s.call(ctx, s.holder(key), &api.Call{Get: &api.GetRequest{Key: key}})
	if err != nil {
		return ledger.Row{}, err
	}
	return ledger.Row{Key: key, Value: answer.Rows[0].Value, Timestamp: answer.Rows[0].Timestamp}, nil
}

func (s *streamStore) Last(ctx context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error) {
	for rest, at := (&api.KeySpan{From: prefix, To: span.Prefix(prefix).End}), uint64(0); rest != nil; {
		page, err := s.call(ctx, s.holder(prefix), &api.Call{Scan: &api.ScanRequest{Span: rest, AsOf: at, Limit: uint32(n - len(rows)), Reverse: true}})
		if err != nil {
			return nil, err
		}
		for _, row := range page.Rows {
			rows = append(rows, ledger.Row{Key: row.Key, Value: row.Value, Timestamp: row.Timestamp})
		}
		rest, at = page.Rest, page.Timestamp
	}
	return rows, nil
}

type streamTxn struct {
	*streamStore
	ctx    context.Context
	stream *stream
	id     uint64
	again  bool
	writes []*api.TxnRequest_Write
}

func (s *streamStore) Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error) {
	for tx := (&streamTxn{streamStore: s, ctx: ctx}); ; tx.writes, tx.again = nil, false {
		var answer *api.Answer
		err := body(tx)
		if err == nil {
			answer, err = tx.step(&api.Step{Writes: tx.writes, Commit: true})
		}
		if !tx.again {
			return answer.GetTimestamp(), err
		}
	}
}

func (tx *streamTxn) step(step *api.Step) (*api.Answer, error) {
	step.Transaction = tx.id
	answer, err := tx.call(tx.ctx, tx.stream, &api.Call{Step: step})
	if tx.id == 0 {
		tx.id = answer.GetId()
	}
	tx.again = answer.GetAgain()
	if tx.again {
		return nil, errRunOver
	}
	return answer, err
}

func (tx *streamTxn) GetForUpdate(key []byte) ([]byte, error) {
	if tx.stream == nil {
		tx.stream = tx.holder(key)
	}
	answer, err := tx.step(&api.Step{Keys: [][]byte{key}, ForUpdate: true})
	if err != nil {
		return nil, err
	}
	return answer.Rows[0].Value, nil
}

func (tx *streamTxn) Put(key, value []byte) error {
	tx.writes = append(tx.writes, &api.TxnRequest_Write{Key: key, Value: value})
	return nil
}

func (tx *streamTxn) Delete(key []byte) error {
	tx.writes = append(tx.writes, &api.TxnRequest_Write{Key: key, Kind: api.TxnRequest_Write_DELETE})
	return nil
}
