package store

import (
	"context"
	"errors"
	"math"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// The network sends a large append without its entries, and the receiver fetches those when it has room.

// Entries returns the entries that were withheld from one of this store's appends.
func (s *Store) Entries(m *wire.RangeMessage) ([]*wire.Entry, error) {
	if !s.enter() {
		return nil, errClosed
	}
	defer s.leave()
	gone := api.Errorf(api.Code_NOT_FOUND, "the log of range %d no longer has entry %d", m.Range, m.Withheld.LastIndex)
	r := s.index.get(m.Range)
	if r == nil {
		return nil, gone
	}
	logged, err := s.cfg.Log.Group(r.ID()).Entries(m.Index+1, m.Withheld.LastIndex+1, math.MaxUint64)
	// Two logs that agree on an entry's term agree on all entries before it.
	if err != nil || len(logged) == 0 || logged[len(logged)-1].GetTerm() != m.Withheld.LastTerm {
		return nil, errors.Join(gone, err)
	}
	entries := make([]*wire.Entry, len(logged))
	for i, e := range logged {
		entries[i] = &wire.Entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: int32(e.GetType()), Data: e.Data}
	}
	return entries, nil
}

// Substitute returns nil if the replica here would store an append's withheld entries. Otherwise it returns an
// empty append that gets the same answer. The leader could have sent that itself, so a wrong guess only costs time.
func (s *Store) Substitute(ctx context.Context, m *wire.RangeMessage) *wire.RangeMessage {
	empty := m.CloneVT()
	empty.Withheld = nil
	r := s.index.get(m.Range)
	if r == nil || r.ID().Serial != m.To {
		return empty
	}
	log := s.cfg.Log.Group(r.ID())
	has := func(index, term uint64) bool {
		logged, err := log.Term(index)
		return err == nil && logged == term
	}
	if !has(m.Index, m.LogTerm) {
		s.AwaitLogged(ctx, m.Range) // The append before it may still be on its way through the loop.
	}
	switch {
	case has(m.Withheld.LastIndex, m.Withheld.LastTerm):
		empty.Index, empty.LogTerm = m.Withheld.LastIndex, m.Withheld.LastTerm
		return empty
	case !has(m.Index, m.LogTerm) || log.State().Term > m.Term:
		return empty
	}
	return nil
}

// AwaitLogged returns once a replica has handled the messages that were delivered to it, and the log has synced what
// came of them.
func (s *Store) AwaitLogged(ctx context.Context, rangeID uint64) {
	r := s.index.get(rangeID)
	if r == nil {
		return
	}
	// A step's writes may reach the log after all its events, so only a later step is sure to follow them.
	synced, h := make(chan struct{}), host{s}
	h.Post(r, func() { h.Post(r, func() { s.cfg.Log.Append(nil, func() { close(synced) }) }) })
	select {
	case <-synced:
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
}
