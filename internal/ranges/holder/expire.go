package holder

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var recordsExpired = probe.New("outcome_records_expired")

const (
	// expiryPage is how many records one command removes.
	expiryPage = 2000
	// resolveTime is how long a page's parts may take to answer.
	resolveTime = 5 * time.Second
)

var (
	errPageFull = errors.New("the page is full")
	errMovedOn  = errors.New("the range has changed")
)

// expired is a record that is old enough to go.
type expired struct {
	name    *command.Record
	outcome *command.Outcome
}

func (h *collector) expire(ctx context.Context, ask Ask, horizon hlc.Timestamp) error {
	for _, kind := range []uint32{command.AttemptKind, command.NamedKind} {
		for full := true; full; {
			page, err := h.listExpired(kind, horizon)
			if err != nil {
				return err
			}
			settled := resolveParts(ctx, ask, page)
			if len(settled) == 0 {
				break
			}
			if err := h.forget(ctx, settled[0].Key, settled, horizon); err != nil {
				return err
			}
			full = len(settled) == expiryPage
		}
	}
	return h.expireOwnIDs(ctx, ask, horizon)
}

// expireOwnIDs deletes the rows of old outcomes as a transaction would, so that backups see them go. A restored
// row's age counts from its restore.
func (h *collector) expireOwnIDs(ctx context.Context, ask Ask, horizon hlc.Timestamp) error {
	h.mu.Lock()
	rest := h.state.Range.Span().Intersect(keys.Txns)
	standby := h.standby != nil // It gets the primary's deletions.
	h.mu.Unlock()
	for !standby && len(rest.Start) > 0 && !rest.Empty() {
		page, err := ask(ctx, &wire.Request{Key: rest.Start, End: rest.End, Scan: &wire.Scan{Limit: expiryPage}})
		if err != nil {
			return err
		}
		rest.Start = page.Resume
		removal := &wire.Txn{ReadTimestamp: page.Timestamp}
		for _, row := range page.Rows {
			if row.Timestamp < h.env.Clock.Jumps.Before(horizon, wire.OwnIDTime) {
				removal.Reads = append(removal.Reads, &wire.Span{Start: row.Key})
				removal.Writes = append(removal.Writes, &wire.Write{Key: row.Key, Kind: wire.Write_DELETE})
			}
		}
		if len(removal.Writes) == 0 {
			continue
		}
		id := &wire.TxnID{Anchor: removal.Writes[0].Key, Born: h.env.Clock.Now(), Nonce: rand.Uint64()}
		if err := h.forget(ctx, id.Anchor, nil, horizon); err != nil {
			return err
		}
		if _, err := ask(ctx, &wire.Request{Key: id.Anchor, Commit: &wire.Commit{Id: id, Txn: removal}}); err != nil {
			return err
		}
	}
	return nil
}

func (h *collector) listExpired(kind uint32, horizon hlc.Timestamp) (page []expired, err error) {
	h.mu.Lock()
	bounds := h.state.Range.Span()
	h.mu.Unlock()
	visit := func(key, id, value []byte) error {
		if born, _ := command.ParseRecordID(id); born >= horizon {
			return nil
		}
		outcome := &command.Outcome{}
		if err := outcome.UnmarshalVT(value); err != nil {
			return err
		}
		if kind == command.AttemptKind || hlc.Add(outcome.Timestamp, wire.OwnIDTime) < horizon {
			page = append(page, expired{&command.Record{Kind: kind, Key: bytes.Clone(key), Id: bytes.Clone(id)}, outcome})
		}
		if len(page) == expiryPage {
			return errPageFull
		}
		return nil
	}
	err = h.env.Engine.Records(kind, bounds, visit)
	for _, kept := range h.records.List(kind) {
		if err == nil {
			err = visit(kept.Key, kept.ID, kept.Value)
		}
	}
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return page, err
}

// resolveParts returns the names of the records that no prepared part depends on any more (X2).
func resolveParts(ctx context.Context, ask Ask, page []expired) (settled []*command.Record) {
	ctx, cancel := context.WithTimeout(ctx, resolveTime)
	defer cancel()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(32)
	for _, e := range page {
		_, attempt := command.ParseRecordID(e.name.Id)
		outcome := e.outcome
		group.Go(func() error {
			for _, key := range outcome.Parts {
				if _, err := ask(ctx, &wire.Request{Key: key, Resolve: &wire.Resolve{Attempt: attempt, Timestamp: outcome.Timestamp}}); err != nil {
					return err
				}
			}
			mu.Lock()
			defer mu.Unlock()
			settled = append(settled, e.name)
			return nil
		})
	}
	_ = group.Wait()
	return settled
}

// forget removes records, once the range that holds key refuses every attempt as old as theirs.
func (h *collector) forget(ctx context.Context, key []byte, names []*command.Record, horizon hlc.Timestamp) error {
	responses := make(chan *wire.Response, 1)
	c := &Call{Request: &wire.Request{Key: key}, Done: func(r *wire.Response) { responses <- r }}
	remove := func(c *Call, _ hlc.Timestamp) verdict {
		if h.state.Horizon < horizon {
			state := h.state.CloneVT()
			state.Horizon = horizon
			return h.change(&command.Command{State: state})
		}
		recordsExpired.Hit()
		names = slices.DeleteFunc(names, func(r *command.Record) bool { return !h.state.Range.Span().Contains(r.Key) })
		return h.propose(&proposal{command: &command.Command{Records: names}, call: c, response: &wire.Response{}})
	}
	for began := time.Now(); ; {
		wait := h.locked(c, remove)
		if !wait.Pending() {
			break
		}
		if wait.Unserved || time.Since(began) > resolveTime {
			return errMovedOn
		}
		select {
		case <-wait.On:
		case <-time.After(wait.For):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	select {
	case response := <-responses:
		if response.Redirect {
			return errMovedOn
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
