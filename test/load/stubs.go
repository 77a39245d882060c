package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"google.golang.org/grpc/status"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/history"
)

// Stub is a client of one node, which forwards each call. Name starts the names of its calls.
type Stub struct {
	api.KVClient
	Name string
}

// callStub makes one call through any node, as a client in another language would.
func (c *client) callStub(ctx context.Context) {
	stub := c.Wide.Stubs[c.IntN(len(c.Wide.Stubs))]
	if c.oneIn(40) {
		c.stubChanges(ctx, stub)
		return
	}
	[...]func(context.Context, Stub){c.stubGetOnly, c.stubScan, c.stubUpdate}[c.IntN(3)](ctx, stub)
}

func (c *client) stubGetOnly(ctx context.Context, stub Stub) {
	op := c.recorder.Begin(history.Txn, stub.Name+"-get")
	op.Fresh = true
	c.end(op, 0, stubGet(ctx, stub, op, c.key(c.anyArea()), new(string)))
}

// stubGet reads a key at the Op's timestamp and with its stamp, or gives it both.
func stubGet(ctx context.Context, stub Stub, op *history.Op, key string, stamp *string) error {
	got, err := stub.Get(ctx, &api.GetRequest{Key: []byte(key), AsOf: op.ReadAt, Stamp: *stamp})
	if err != nil {
		return stubError(err, waybill.ErrUnavailable)
	}
	op.ReadAt, *stamp = got.GetReadTimestamp(), got.GetStamp()
	return noteRow(op, key, stubRow(got.GetRow()), nil)
}

func (c *client) stubScan(ctx context.Context, stub Stub) {
	op, s := c.recorder.Begin(history.Txn, stub.Name+"-scan"), c.someScan(c.anyArea())
	op.Fresh = true
	c.end(op, 0, s.note(op, func(yield func(waybill.Row, error) bool) {
		stream, err := stub.Scan(ctx, &api.ScanRequest{
			Span: &api.KeySpan{From: []byte(s.From), To: []byte(s.To)}, Limit: uint32(s.limit), Reverse: s.reverse,
		})
		for err == nil {
			var page *api.ScanResponse
			if page, err = stream.Recv(); err == nil {
				op.ReadAt = page.GetReadTimestamp()
			}
			for _, row := range page.GetRows() {
				if !yield(stubRow(row), nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(waybill.Row{}, stubError(err, waybill.ErrUnavailable))
		}
	}))
}

// stubChanges has a node read a period's changes, or follow them for a moment.
func (c *client) stubChanges(ctx context.Context, stub Stub) {
	s, since, until := c.span(c.anyArea()), c.someTime(), c.newest.Load()
	if since == 0 || since >= until {
		return
	}
	request := &api.ChangesRequest{Span: &api.KeySpan{From: []byte(s.From), To: []byte(s.To)}, Since: since, Until: until, Unproven: true}
	if !c.oneIn(16) {
		c.readChanges(stub.Name+"-changes", s, since, until, stubFeed(ctx, stub, request))
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.upTo(c.Timeout/4))
	defer cancel()
	request.Since, request.Until, request.Follow = until, 0, true
	c.readChanges(stub.Name+"-follow", s, until, 0, stubFeed(ctx, stub, request)) // It has no end but an error.
}

func stubFeed(ctx context.Context, stub Stub, request *api.ChangesRequest) iter.Seq2[waybill.Event, error] {
	return func(yield func(waybill.Event, error) bool) {
		stream, err := stub.Changes(ctx, request)
		for err == nil {
			var page *api.ChangesResponse
			page, err = stream.Recv()
			for _, v := range page.GetVersions() {
				row := waybill.Row{Key: v.Key, Value: v.Value, Timestamp: waybill.Timestamp(v.Timestamp), Deleted: v.Deleted, Import: waybill.JobID(v.Import)}
				if !yield(waybill.Event{Row: row}, nil) {
					return
				}
			}
			if page.GetResolved() != 0 && !yield(waybill.Event{Resolved: waybill.Timestamp(page.Resolved)}, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(waybill.Event{}, stubError(err, waybill.ErrUnavailable))
		}
	}
}

// stubUpdate is an interactive transaction as docs/reference/api.md has it. A lost answer is had from another node.
func (c *client) stubUpdate(ctx context.Context, stub Stub) {
	op := c.recorder.Begin(history.Txn, stub.Name+"-update")
	request := &api.TxnRequest{Id: fmt.Sprintf("%s%d", c.Prefix, op.ID)}
	for _, key := range c.distinct(3, func() string { return c.key(c.anyArea()) }) {
		if err := stubGet(ctx, stub, op, key, &request.Stamp); err != nil {
			c.end(op, 0, err)
			return
		}
		request.ReadKeys = append(request.ReadKeys, []byte(key))
	}
	op.TxnID, request.ReadTimestamp = request.Id, op.ReadAt
	for i, key := range c.distinct(2, func() string { return c.key(registers()) }) {
		op.Writes = append(op.Writes, history.Write{Verb: history.Put, Key: key, Value: value(op, i)})
		request.Writes = append(request.Writes, &api.TxnRequest_Write{Key: []byte(key), Value: []byte(value(op, i))})
	}
	done, err := stub.Txn(ctx, request)
	c.end(op, waybill.Timestamp(done.GetTimestamp()), stubError(err, waybill.ErrOutcomeUnknown))
	if op.Outcome != history.Unknown {
		return
	}
	c.keep(doubt{op: op, ask: func(c *client, ctx context.Context, op *history.Op) error {
		done, err := c.Wide.Stubs[op.ID%len(c.Wide.Stubs)].Txn(ctx, request)
		err = stubError(err, waybill.ErrOutcomeUnknown)
		switch {
		case err == nil || errors.Is(err, waybill.ErrConflict):
			c.learn(op, replyOf(waybill.Timestamp(done.GetTimestamp()), err))
		case errors.Is(err, waybill.ErrNotCovered): // the first copy may still commit
			c.keep(doubt{op: op, last: true, ask: (*client).askStatus})
		default:
			return err
		}
		return nil
	}})
}

func stubRow(row *api.KeyValue) waybill.Row {
	return waybill.Row{Key: row.GetKey(), Value: row.GetValue(), Timestamp: waybill.Timestamp(row.GetTimestamp()), Deleted: row.GetAbsent()}
}

// stubError returns a status's detail. One without any comes from the connection, and stands for broken.
func stubError(err, broken error) error {
	if err == nil {
		return nil
	}
	for _, detail := range status.Convert(err).Details() {
		if e, ok := detail.(*api.Error); ok {
			return e
		}
	}
	return fmt.Errorf("%w: %s", broken, status.Convert(err).Message())
}
