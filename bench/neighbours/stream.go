package neighbours

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	// A message has up to messageCalls, which keeps it small enough to be read at once.
	messageCalls = 128
	// A scan's page fits in largestMessage.
	largestMessage = 64 << 20
)

// streams has a batched stream to each node. It takes no hints, so two calls in three make a second hop.
type streams []*stream

type stream struct {
	conn  *grpc.ClientConn
	calls grpc.BidiStreamingClient[api.Calls, api.Answers]
	wake  chan struct{}

	mu     sync.Mutex
	lastID uint64
	queue  []*api.Call
	open   map[uint64]chan *api.Answer
}

func openStreams(ctx context.Context, t Target) (all streams, _ error) {
	for _, endpoint := range t.Endpoints {
		conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(t.dial),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(largestMessage)))
		if err != nil {
			return nil, errors.Join(err, all.Close())
		}
		s := &stream{conn: conn, wake: make(chan struct{}, 1), open: map[uint64]chan *api.Answer{}}
		all = append(all, s)
		if s.calls, err = api.NewBatchClient(conn).Stream(ctx); err != nil {
			return nil, errors.Join(err, all.Close())
		}
		go s.send()
		go s.receive()
	}
	return all, nil
}

func (all streams) Close() (err error) {
	for _, s := range all {
		err = errors.Join(err, s.conn.Close())
	}
	return err
}

func (all streams) any() *stream { return all[rand.IntN(len(all))] }

func (s *stream) send() {
	for {
		select {
		case <-s.wake:
		case <-s.calls.Context().Done():
			return
		}
		s.mu.Lock()
		queue := s.queue
		s.queue = nil
		s.mu.Unlock()
		for len(queue) > 0 {
			n := min(len(queue), messageCalls)
			_ = s.calls.Send(&api.Calls{Calls: queue[:n]}) // The receiver gets the error.
			queue = queue[n:]
		}
	}
}

// receive hands out answers. Once the stream has ended, its calls have none.
func (s *stream) receive() {
	for {
		message, err := s.calls.Recv()
		s.mu.Lock()
		if err != nil {
			for _, answered := range s.open {
				close(answered)
			}
			s.open = nil
			s.mu.Unlock()
			return
		}
		for _, answer := range message.Answers {
			s.open[answer.Id] <- answer
			delete(s.open, answer.Id)
		}
		s.mu.Unlock()
	}
}

var errStreamEnded = api.Errorf(api.Code_OUTCOME_UNKNOWN, "the stream has ended")

// call numbers a call, and waits for its answer.
func (s *stream) call(ctx context.Context, call *api.Call) (*api.Answer, error) {
	answered := make(chan *api.Answer, 1)
	s.mu.Lock()
	if s.open == nil {
		s.mu.Unlock()
		return nil, errStreamEnded
	}
	s.lastID++
	call.Id, s.open[s.lastID], s.queue = s.lastID, answered, append(s.queue, call)
	s.mu.Unlock()
	pace.Signal(s.wake)
	select {
	case answer, ok := <-answered:
		switch {
		case !ok:
			return nil, errStreamEnded
		case answer.Error != nil:
			return nil, answer.Error
		case answer.Again:
			return nil, errAgain
		}
		return answer, nil
	case <-ctx.Done():
		return nil, api.Errorf(api.Code_OUTCOME_UNKNOWN, "no answer came: %v", ctx.Err())
	}
}

func rowOf(row *api.KeyValue) ledger.Row {
	return ledger.Row{Key: row.Key, Value: row.Value, Timestamp: row.Timestamp}
}

func (s span) public() *api.KeySpan { return &api.KeySpan{From: []byte(s.from), To: []byte(s.to)} }

func (all streams) Get(ctx context.Context, key []byte) (ledger.Row, error) {
	answer, err := all.any().call(ctx, &api.Call{Get: &api.GetRequest{Key: key}})
	if err != nil {
		return ledger.Row{}, err
	}
	return rowOf(answer.Rows[0]), nil
}

func (all streams) Last(ctx context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error) {
	err := all.pages(ctx, &api.ScanRequest{Span: prefixed(string(prefix)).public(), Reverse: true, Limit: uint32(n)}, func(page []*api.KeyValue) {
		for _, row := range page {
			rows = append(rows, rowOf(row))
		}
	})
	return rows, err
}

func (all streams) pages(ctx context.Context, scan *api.ScanRequest, take func([]*api.KeyValue)) error {
	for s := all.any(); ; {
		answer, err := s.call(ctx, &api.Call{Scan: scan})
		if err != nil {
			return err
		}
		take(answer.Rows)
		if answer.Rest == nil || scan.Limit > 0 && int(scan.Limit) == len(answer.Rows) {
			return nil
		}
		scan = &api.ScanRequest{
			Span: answer.Rest, AsOf: answer.Timestamp, Stamp: answer.Stamp, OfPresent: true,
			Reverse: scan.Reverse, Limit: scan.Limit - min(scan.Limit, uint32(len(answer.Rows))),
		}
	}
}

func (all streams) Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error) {
	for t := (&streamTxn{stream: all.any(), ctx: ctx}); ; t.writes = nil {
		var answer *api.Answer
		err := body(t)
		if err == nil {
			if answer, err = t.step(&api.Step{Writes: t.writes, Commit: true}); api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
				err = unsettled(err)
			}
		}
		if !errors.Is(err, errAgain) {
			return answer.GetTimestamp(), err
		}
	}
}

// streamTxn takes all reads to come before the writes.
type streamTxn struct {
	*stream
	ctx    context.Context //nolint:containedctx // That of the transaction.
	id     uint64
	writes []*api.TxnRequest_Write
}

func (t *streamTxn) step(step *api.Step) (*api.Answer, error) {
	call := &api.Call{Step: step}
	step.Transaction = t.id
	answer, err := t.call(t.ctx, call)
	if t.id == 0 {
		t.id = call.Id
	}
	return answer, err
}

func (t *streamTxn) GetForUpdate(key []byte) ([]byte, error) {
	answer, err := t.step(&api.Step{Keys: [][]byte{key}, ForUpdate: true})
	if err != nil {
		return nil, err
	}
	return answer.Rows[0].Value, nil
}

func (t *streamTxn) Put(key, value []byte) error {
	t.writes = append(t.writes, &api.TxnRequest_Write{Key: key, Value: value})
	return nil
}

func (t *streamTxn) Delete(key []byte) error {
	t.writes = append(t.writes, &api.TxnRequest_Write{Key: key, Kind: api.TxnRequest_Write_DELETE})
	return nil
}

func (all streams) put(ctx context.Context, key, value []byte) error {
	_, err := all.any().call(ctx, &api.Call{Txn: &api.TxnRequest{Writes: []*api.TxnRequest_Write{{Key: key, Value: value}}}})
	return err
}

func (all streams) count(ctx context.Context, s span, progress func(int)) error {
	answer, err := all.any().call(ctx, &api.Call{Count: &api.CountRequest{Span: s.public()}})
	progress(int(answer.GetCount()))
	return err
}

func (all streams) scan(ctx context.Context, s span, progress func(int)) error {
	return all.pages(ctx, &api.ScanRequest{Span: s.public()}, func(page []*api.KeyValue) { progress(len(page)) })
}

// follow has a call of its own on the stream's connection, as a thin client's feed does.
func (all streams) follow(ctx context.Context, s span, progress func(int)) error {
	feed, err := api.NewKVClient(all.any().conn).Changes(ctx, &api.ChangesRequest{Span: s.public(), Follow: true})
	for err == nil {
		var message *api.ChangesResponse
		message, err = feed.Recv()
		progress(len(message.GetVersions()))
	}
	return err
}
