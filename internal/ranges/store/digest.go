package store

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// pagesPerDigest is how many times PageBytes one digest reads.
const pagesPerDigest = 32

var awaitApplied = retry.Policy{First: 5 * time.Millisecond, Max: 200 * time.Millisecond}

var errRangeChanged = api.Errorf(api.Code_UNAVAILABLE, "the range or its lease has changed meanwhile")

// Digest is the call of that name in wire.Replicas.
func (s *Store) Digest(ctx context.Context, page *wire.DigestPage) (*wire.DigestResponse, error) {
	if !s.enter() {
		return nil, errClosed
	}
	defer s.leave()
	r := s.index.find(page.Start, false)
	if r == nil {
		return nil, errRangeChanged
	}
	if page.Index == 0 {
		return s.digestAsHolder(r, page.CloneVT())
	}
	for range awaitApplied.Attempts(ctx) {
		if answer, err := s.digestIfApplied(r, page); answer != nil || err != nil {
			return answer, err
		}
	}
	return nil, api.Errorf(api.Code_UNAVAILABLE, "the replica of range %d is behind", page.Range)
}

// digestAsHolder first reads the keys as an export does. All their versions up to that time have then applied here, and none can follow (F1).
func (s *Store) digestAsHolder(r *replica.Replica, page *wire.DigestPage) (*wire.DigestResponse, error) {
	h, d := r.Holder(), r.Route().Range
	page.End, page.Newest = d.Span().Intersect(span.Span{Start: page.Start, End: page.End}).End, s.cfg.Clock.Now()
	before, err := s.atRest(r, func() {})
	if err != nil {
		return nil, err
	}
	if standby := before.State.AsStandby(); standby != nil { // It refuses later times.
		page.Newest = max(standby.Shown, 1)
	}
	read := make(chan *wire.Response, 1)
	s.Submit(&wire.Request{Key: page.Start, End: page.End, Export: &wire.Export{Start: page.Newest, End: page.Newest, ChangesOnly: true}}, func(r *wire.Response) { read <- r })
	select {
	case resp := <-read:
		if resp.Error != nil {
			return nil, resp.Error
		} else if resp.Timestamp != page.Newest || resp.Redirect || len(resp.Resume) > 0 {
			return nil, errRangeChanged
		}
	case <-s.stopping.Done():
		return nil, errClosed
	}
	view, m, err := s.pin(r)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if h == nil || r.Holder() != h || m.State.Range.Generation != d.Generation || m.State.Oldest > page.Newest {
		return nil, errRangeChanged
	}
	host{s}.Post(r, r.RepeatCommit)
	page.Range, page.Index, page.Oldest = d.Id, m.Progress.Index, m.State.Oldest
	return view.Digest(page, m.State.Committed, pagesPerDigest*s.env.PageBytes)
}

// digestIfApplied returns nil if the replica has yet to come as far as the page.
func (s *Store) digestIfApplied(r *replica.Replica, page *wire.DigestPage) (*wire.DigestResponse, error) {
	view, m, err := s.pin(r)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	switch own := m.State.Range.Span(); {
	case m.State.Range.Id != page.Range || m.State.Oldest > page.Oldest:
		return nil, errRangeChanged
	case m.Progress.Index < page.Index:
		return nil, nil
	case !own.Covers(span.Span{Start: page.Start, End: page.End}) || page.EndBelow != 0 && !own.Contains(page.End):
		return nil, errRangeChanged
	case m.Progress.Index > page.Index && mayHaveGivenUp(m.State.Standby, page.Newest):
		return nil, errRangeChanged
	}
	return view.Digest(page, m.State.Committed, 0)
}

// mayHaveGivenUp reports whether a rejoin may have removed versions that a read at a time had seen.
func mayHaveGivenUp(s *command.Standby, at hlc.Timestamp) bool {
	return s.GetRejoined() != 0 && s.Rejoined < at && at <= s.EmptyUntil
}

// pin returns the engine as it is at a replica's applied state.
func (s *Store) pin(r *replica.Replica) (view *mvcc.View, m command.Machine, err error) {
	var pinErr error
	if m, err = s.atRest(r, func() { view, pinErr = s.cfg.Engine.Pin() }); err != nil {
		return nil, m, err
	}
	return view, m, pinErr
}
