package holder

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var recordsExpired = probe.New("outcome_records_expired")

const (
	// namedTime is how long the outcome under a caller's own ID is kept, beyond that under a generated one.
	namedTime = 24 * time.Hour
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

// Expire removes the records of attempts born before horizon, and the outcomes under callers' own IDs
// that are a day older. It blocks, and must not run twice at once. What it leaves goes the next time.
func (h *Holder) Expire(ctx context.Context, ask Ask, horizon hlc.Timestamp) error {
	for _, kind := range []uint32{command.AttemptKind, command.NamedKind} {
		for full := true; full; {
			page, err := h.listExpired(kind, horizon)
			if err != nil {
				return err
			}
			settled := resolveParts(ctx, ask, page)
			if err := h.forget(ctx, settled, horizon); err != nil {
				return err
			}
			full = len(settled) == expiryPage
		}
	}
	return nil
}

func (h *Holder) listExpired(kind uint32, horizon hlc.Timestamp) (page []expired, err error) {
	h.mu.Lock()
	keys := h.state.Range.Span()
	h.mu.Unlock()
	err = h.env.Engine.Records(kind, keys, func(key, id, value []byte) error {
		if born, _ := command.ParseRecordID(id); born >= horizon {
			return nil
		}
		outcome := &command.Outcome{}
		if err := outcome.UnmarshalVT(value); err != nil {
			return err
		}
		if kind == command.AttemptKind || hlc.Add(outcome.Timestamp, namedTime) < horizon {
			page = append(page, expired{&command.Record{Kind: kind, Key: bytes.Clone(key), Id: bytes.Clone(id)}, outcome})
		}
		if len(page) == expiryPage {
			return errPageFull
		}
		return nil
	})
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

// forget removes records, once the range refuses every attempt as old as theirs.
func (h *Holder) forget(ctx context.Context, names []*command.Record, horizon hlc.Timestamp) error {
	if len(names) == 0 {
		return nil
	}
	responses := make(chan *wire.Response, 1)
	c := &Call{Request: &wire.Request{Key: names[0].Key}, Done: func(r *wire.Response) { responses <- r }}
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
