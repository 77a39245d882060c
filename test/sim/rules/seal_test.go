package rules

import (
	"slices"
	"time"
)

// This file models R14 to R16, by which a range goes on after a crash beside an absent node.
// journal/decisions/second-crash.md has the argument.

// absentTime is how long a node must be silent to be shut out. Safety does not depend on it.
const absentTime = 6 * beat

// seal says that two replicas have the same log, and that from then on neither works with the third. It never changes.
type seal struct {
	absent *voter
	// parties has the incarnations that made it.
	parties [3]int
	// farewell, unless zero, is the absent node's incarnation that stopped cleanly. That node then keeps itself out, and no keeper is needed.
	farewell int
}

// seals is what a node has in memory for the rule.
type seals struct {
	// duties keep it from working with their absent nodes, until they are lifted.
	duties []*seal
	lifted map[*seal]bool
	// trusted is the seal that it relies on, and endorsed the other party's incarnation for which the keepers have said that this stands.
	trusted  *seal
	endorsed int
	// recorded has the seals that it keeps, and ended those that anyone has asked it to lift.
	recorded, ended map[*seal]bool
	farewells       [3]int
	// leave has the incarnations that answered its last full round of asking to take part again.
	leave [3]int
	// leaveAt is when that round ended.
	leaveAt time.Duration
}

// A flaw leaves out one clause of the rule.
type flaw string

const (
	asksNobody         flaw = "the peer that stayed up asks no keeper"
	asksOnce           flaw = "the keepers' answer counts for later crashes too"
	oneKeeperLifts     flaw = "one keeper is enough to lift a seal"
	keepersUseDisks    flaw = "a keeper answers from its disk"
	sealIsNotCarried   flaw = "a restarted party is not told of the seal"
	stopForgetsDuties  flaw = "a clean stop does not save seals"
	noPromise          flaw = "a stopped node returns without leave"
	oneRoundOfLeave    flaw = "it asks for leave only once"
	passedOnAfterLeave flaw = "a party that has given leave still passes the farewell on"
	farewellIsEnough   flaw = "a farewell counts before the logs are equal"
)

func (v *voter) sealsAtStart() seals {
	s := seals{duties: v.savedDuties, lifted: map[*seal]bool{}, recorded: map[*seal]bool{}, ended: map[*seal]bool{}}
	for _, saved := range v.savedRecords {
		s.recorded[saved] = true
	}
	return s
}

func (v *voter) third(beside *voter) *voter { return v.nodes[3-v.id-beside.id] }

func (v *voter) shuns(peer *voter) bool {
	return len(v.promisedTo) > 0 || slices.ContainsFunc(v.duties, func(s *seal) bool { return s.absent == peer })
}

// endorses returns an incarnation of a peer that can have forgotten nothing which this replica lacks, or zero.
func (v *voter) endorses(peer *voter) int {
	s, absent := v.trusted, v.third(peer)
	switch {
	case v.flaw == farewellIsEnough && v.sure && v.stopped(absent):
		return v.known[peer.id]
	case s == nil || s.absent != absent:
		return 0
	case s.farewell == 0:
		return v.endorsed
	case s.farewell >= v.known[absent.id]:
		return v.known[peer.id]
	}
	return 0
}

// stopped reports whether the last that is known of a peer is its farewell.
func (v *voter) stopped(peer *voter) bool {
	return v.farewells[peer.id] != 0 && v.farewells[peer.id] >= v.known[peer.id]
}

func (v *voter) tendSeals() {
	v.askLeave()
	for _, s := range v.duties {
		if v.now-v.heard[s.absent.id] < absentTime && v.known[s.absent.id] != 0 {
			v.lift(s)
		}
	}
	if s := v.trusted; s != nil && s.farewell == 0 {
		v.askKeepers(s)
	}
	for _, absent := range v.others() {
		if v.tenure != nil && v.sure && (v.stopped(absent) || v.now-v.heard[absent.id] >= absentTime) {
			v.plan(absent)
		}
	}
}

// poll calls then once so many keepers have agreed.
func (v *voter) poll(enough int, agrees func(keeper *voter) bool, then func()) {
	agreed := map[*voter]bool{}
	for _, keeper := range v.nodes[3:] {
		v.send(keeper, func() {
			if !agrees(keeper) {
				return
			}
			keeper.send(v, func() {
				agreed[keeper] = true
				if len(agreed) == enough {
					then()
				}
			})
		})
	}
}

// plan has a leader make a seal, unless it has one with the other party's present incarnation.
func (v *voter) plan(absent *voter) {
	t, other, s := v.tenure, v.third(absent), &seal{absent: absent}
	s.parties[v.id], s.parties[other.id] = v.incarnation, v.known[other.id]
	if v.stopped(absent) {
		s.farewell = v.farewells[absent.id]
	}
	if t.offered != nil && *t.offered == *s && !v.ended[t.offered] || v.now-v.heard[other.id] >= absentTime {
		return
	}
	t.planned = s
	offer := func() {
		if t.planned == s {
			v.bind(s)
			t.offered = s
		}
	}
	if s.farewell != 0 {
		offer()
		return
	}
	v.poll(2, func(keeper *voter) bool {
		keeper.recorded[s] = true
		if v.flaw == keepersUseDisks {
			keeper.savedRecords = append(slices.Clip(keeper.savedRecords), s)
		}
		return true
	}, offer)
}

func (v *voter) bind(s *seal) {
	if s.farewell == 0 && !v.lifted[s] && !slices.Contains(v.duties, s) {
		v.duties = append(slices.Clip(v.duties), s)
	}
}

// accept is for a follower that has all of the log which its leader had when it sent the offer.
func (v *voter) accept(s *seal) bool {
	if s == nil || s.parties[v.id] != v.incarnation || !v.sure {
		return false
	}
	v.bind(s)
	v.trust(s)
	return true
}

func (v *voter) trust(s *seal) {
	if !v.ended[s] && v.trusted != s {
		v.trusted, v.endorsed = s, 0
	}
}

// carried returns the seal that goes with the replica's messages.
func (v *voter) carried() *seal {
	if s := v.trusted; s != nil && s.farewell != 0 && s.farewell < v.known[s.absent.id] && v.flaw != passedOnAfterLeave {
		return nil
	}
	return v.trusted
}

// inherit takes the seal that a message's sender relies on. A restarted party has forgotten it, and must be bound before it is vouched for.
func (v *voter) inherit(s *seal) {
	if s != nil && s.absent != v && v.flaw != sealIsNotCarried {
		v.bind(s)
		v.farewells[s.absent.id] = max(v.farewells[s.absent.id], s.farewell)
	}
}

// askKeepers finds whether any incarnation of the other party before its latest has had a seal lifted.
func (v *voter) askKeepers(s *seal) {
	latest := v.known[v.third(s.absent).id]
	switch {
	case v.endorsed == latest:
	case v.flaw == asksNobody, v.flaw == asksOnce && v.endorsed != 0:
		v.endorsed = latest
	default:
		v.poll(2, func(keeper *voter) bool { return keeper.recorded[s] && !keeper.ended[s] }, func() {
			if v.trusted == s {
				v.endorsed = max(v.endorsed, latest)
			}
		})
	}
}

func (v *voter) end(s *seal) bool {
	v.ended[s], v.savedRecords = true, without(v.savedRecords, s)
	if v.trusted == s {
		v.trusted = nil
	}
	return true
}

// lift ends a duty once the other party no longer relies on it, or would be told by the keepers not to.
func (v *voter) lift(s *seal) {
	done := func(how string) func() {
		return func() {
			if !v.lifted[s] {
				v.note(how, v.id)
				v.lifted[s], v.duties = true, without(v.duties, s)
			}
		}
	}
	v.end(s)
	other, enough := v.third(s.absent), 2
	v.send(other, func() {
		other.end(s)
		other.send(v, done("lifted by the other party"))
	})
	if v.flaw == oneKeeperLifts {
		enough = 1
	}
	v.poll(enough, func(keeper *voter) bool { return keeper.end(s) }, done("lifted by the keepers"))
}

// stop is a clean stop. The promise is durable before any peer hears of it. That is made only to both peers at once,
// since each may pass the farewell on to the other.
func (v *voter) stop() {
	if v.flaw != stopForgetsDuties {
		v.savedDuties = v.duties
	}
	if slices.ContainsFunc(v.others(), func(peer *voter) bool { return v.now-v.heard[peer.id] >= absentTime }) {
		v.down, v.resumes = true, v.sure
		return
	}
	if v.flaw != noPromise {
		v.promisedTo = v.others()
	}
	last := v.incarnation
	for _, to := range v.others() {
		v.send(to, func() { to.farewells[v.id] = last })
	}
	v.down = true
}

// askLeave ends a promise once the same incarnations have answered two rounds, one after the other. Between the two
// there was a moment at which neither peer relied on the farewell, so neither can have passed it on since.
func (v *voter) askLeave() {
	var answers [3]int
	began, answered := v.now, map[*voter]bool{}
	for _, peer := range v.promisedTo {
		v.send(peer, func() {
			incarnation := peer.incarnation
			peer.send(v, func() {
				answers[peer.id], answered[peer] = incarnation, true
				switch {
				case len(answered) != len(v.promisedTo):
				case answers == v.leave && began > v.leaveAt, v.flaw == oneRoundOfLeave:
					v.note("given leave", v.id)
					v.promisedTo = nil
				case answers != v.leave:
					v.leave, v.leaveAt = answers, v.now
				}
			})
		})
	}
}

func without(all []*seal, s *seal) []*seal {
	return slices.DeleteFunc(slices.Clone(all), func(other *seal) bool { return other == s })
}
