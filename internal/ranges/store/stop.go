package store

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/ranges/seal"
)

// Stop is Close for a store that may start again. It should not have to wait then for a peer that is silent now (R6), nor
// should a peer that crashes meanwhile have to wait for it (R16). It calls detach first, once it takes no more messages.
// If its node has been drained, it also releases the leases that are left.
func (s *Store) Stop(drained bool, detach func()) {
	present, voucher := s.cfg.Liveness.CallRoll()
	parting := s.env.Seals.Part(present)
	s.beginStop()
	detach()
	s.Close()
	if drained {
		s.releaseLeases()
	}
	replicas := map[uint64]*wire.StoppedReplica{}
	for _, r := range s.index.all() {
		stopped := r.AtStop()
		if stopped == nil || s.cfg.Liveness.Voucher() != 0 { // The last one is awaited until it answers.
			voucher = 0
			break
		}
		replicas[r.Route().Range.Id] = stopped
	}
	if voucher == 0 && parting.Promise == nil {
		return
	}
	if s.cfg.Liveness.Depart(liveness.Departure{Voucher: voucher, Replicas: replicas, Duties: s.env.Seals.Duties(), Promise: parting.Promise}) {
		s.env.Seals.SayFarewell(parting)
	}
}

// releaseLeases lets the ranges that were held here elect at once (L10), and so have holders to offer seals while the farewell waits.
// Even a drain leaves some: a peer that has yet to hear of it may hand a lease back.
func (s *Store) releaseLeases() {
	for _, r := range s.index.all() {
		for _, release := range r.LastReleases() {
			s.cfg.Network.Send(release.To, release.Message)
		}
	}
}

// ReliedSeals implements [seal.Replicas].
func (s *Store) ReliedSeals() (seals []*wire.Seal) {
	for _, r := range s.index.all() {
		for _, relied := range r.ReliedSeals() {
			if relied != nil && !slices.Contains(seals, relied) {
				seals = append(seals, relied)
			}
		}
	}
	return seals
}

// sealPoll is how often a store that was told farewell looks whether its ranges have their seals.
const sealPoll = 10 * time.Millisecond

// AnswerSeals does what another store's book asks. It answers a farewell only once this store's ranges have sealed
// that store out, so that a crash after the end of its stop finds them ready.
func (s *Store) AnswerSeals(ctx context.Context, req *wire.SealRequest) *wire.SealAnswer {
	answer := s.env.Seals.Answer(req)
	if req.Farewell != nil {
		ctx, cancel := context.WithTimeout(ctx, seal.FarewellTime)
		defer cancel()
		unsealed := func(r *replica.Replica) bool { return r.Unsealed(req.From, req.Farewell) }
		for s.stopping.Err() == nil && slices.ContainsFunc(s.index.all(), unsealed) && pace.Sleep(ctx, sealPoll) {
			continue
		}
	}
	return answer
}
