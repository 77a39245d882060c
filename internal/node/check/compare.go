// Package check compares the replicas of ranges, when an operator asks and slowly in the background, and keeps the table of
// those that differ.
//
// A comparison adds nothing to a range's log, and holds up no write. The holder picks a page of keys, a period and an
// index. Each other voter waits until it has applied that index, and sums up the same versions.
package check

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/ranges/store"
)

var probeCompared = probe.New("replicas_compared_a_page")

// A page is tried again while its range splits, moves or collects, for up to pageTime.
const pageTime = 20 * time.Second

var tryAgain = retry.Policy{First: 20 * time.Millisecond, Max: time.Second}

// Config is what a Service needs.
type Config struct {
	DB      *kv.DB
	Store   *store.Store
	Members *member.Table
	// Period returns how often each range is compared in the background.
	Period func() time.Duration
	// Recovered returns when the last recovery ended, or zero.
	Recovered func() hlc.Timestamp
	Logger    *slog.Logger
}

// comparison is the outcome for some keys of one range.
type comparison struct {
	keys     span.Span
	versions uint64
	// mismatch is nil if the replicas agree.
	mismatch *wire.Mismatch
	// wereOdd has the stores against which an earlier finding stands.
	wereOdd []wire.StoreID
}

// compare takes the keys that the first range among them has. After each page it rests for so many times what that took.
func (s *Service) compare(ctx context.Context, keys span.Span, rest time.Duration) (c comparison, err error) {
	c.keys = keys
	for next := (&wire.DigestPage{Start: keys.Start, End: keys.End}); bytes.Compare(next.Start, next.End) < 0; {
		p, err := s.comparePage(ctx, next)
		if err != nil {
			return c, err
		}
		page := p.answers[0].Page
		c.keys.End, c.versions = c.keys.Intersect(p.desc.Span()).End, c.versions+p.answers[0].Versions
		for i, store := range p.stores {
			if p.answers[i].Odd && !slices.Contains(c.wereOdd, store) {
				c.wereOdd = append(c.wereOdd, store)
			}
		}
		if odd := p.odd(); len(odd) > 0 {
			if c.mismatch == nil {
				c.mismatch = &wire.Mismatch{Version: tableVersion, Range: page.Range, Start: page.Start}
			}
			m := c.mismatch
			m.End = c.keys.Intersect(span.Span{End: span.Next(page.End)}).End
			m.Odd = slices.Compact(slices.Sorted(slices.Values(append(m.Odd, odd...))))
			m.NoMajority = 2*len(m.Odd) >= len(p.stores)
		}
		next = &wire.DigestPage{Start: page.End, StartBelow: page.EndBelow, End: c.keys.End}
		pace.Sleep(ctx, rest*p.took)
	}
	return c, nil
}

// digests has the answers of a range's voters, the holder's first.
type digests struct {
	desc    *wire.Descriptor
	stores  []wire.StoreID
	answers []*wire.DigestResponse
	// took is the holder's time.
	took time.Duration
}

// odd returns the stores whose answers no majority shares.
func (d digests) odd() (odd []wire.StoreID) {
	votes := map[uint64]int{}
	for _, a := range d.answers {
		votes[a.Sum]++
	}
	for i, a := range d.answers {
		if 2*votes[a.Sum] <= len(d.answers) {
			odd = append(odd, d.stores[i])
		}
	}
	return odd
}

func (s *Service) comparePage(ctx context.Context, page *wire.DigestPage) (digests, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTime)
	defer cancel()
	why := ctx.Err()
	for range tryAgain.Attempts(ctx) {
		d, err := s.askVoters(ctx, page)
		if err == nil {
			probeCompared.Hit()
			return d, nil
		}
		if why == nil || ctx.Err() == nil {
			why = err
		}
	}
	return digests{}, api.Errorf(api.Code_UNAVAILABLE, "a range's replicas could not be compared: %v", why)
}

func (s *Service) askVoters(ctx context.Context, page *wire.DigestPage) (d digests, err error) {
	described, err := s.cfg.DB.Router().Do(ctx, &wire.Request{Key: page.Start, Describe: &wire.Describe{}})
	if err != nil {
		return d, err
	}
	route := described.Routes[0]
	d.desc, d.stores = route.Range, []wire.StoreID{route.Holder}
	for _, r := range route.Range.Replicas {
		if r.Role != wire.Replica_LEARNER && r.Store != route.Holder {
			d.stores = append(d.stores, r.Store)
		}
	}
	d.answers = make([]*wire.DigestResponse, len(d.stores))
	ask := func(i int, page *wire.DigestPage) error {
		return s.call(ctx, d.stores[i], func(c wire.ReplicasClient) (err error) {
			d.answers[i], err = c.Digest(ctx, page)
			return err
		})
	}
	began := time.Now()
	if err := ask(0, page); err != nil {
		return d, err
	}
	d.took = time.Since(began)
	var others errgroup.Group
	for i := 1; i < len(d.stores); i++ {
		others.Go(func() error { return ask(i, d.answers[0].Page) })
	}
	return d, others.Wait()
}

func (s *Service) call(ctx context.Context, store wire.StoreID, do func(wire.ReplicasClient) error) error {
	conn, err := s.cfg.DB.Router().Conn(ctx, store)
	if err == nil {
		err = do(wire.NewReplicasClient(conn))
	}
	if err != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "node %d: %v", wire.NodeOf(store), err)
	}
	return nil
}
