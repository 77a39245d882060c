package fence

import (
	"encoding/binary"
	"hash/maphash"
	"strconv"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
)

// This file has a primary, its standbys and their storage as one value, and all that can happen to them next. A side that has lost
// the storage, finds it slow, or is stopped is one that takes no step. Any wait may run out.

// flaw is a mistake that the search must find.
type flaw string

const (
	usesOldOffer     flaw = "an order uses the offer of an earlier one"
	usesOldFence     flaw = "an order uses the fence of an earlier one"
	outlivesStop     flaw = "an order outlives a stop of the standby"
	opensUnasked     flaw = "a closed standby opens with no order"
	asksAfterFence   flaw = "a question hides a fence"
	confirmsFromAfar flaw = "a node confirms a fence by an old policy"
	advisesUnfence   flaw = "a failed rejoin advises to unfence"
	sweepsByClock    flaw = "a node that is cut off stops the ranges as of its present"
	keepsSighting    flaw = "only a look ends a fence that a node has seen"
)

// The primary's time goes in periods, each of which ends when a stop is lifted. These are moments within one.
const (
	period                         = 10
	writtenAt, stoppedAt, liftedAt = 1, 2, 5
)

var orders = map[string]Attempt{"is to switch": {Switch: true}, "is to take over": {}, "is to take over as applied": {AsApplied: true}}

type standbyState struct {
	// attempt has the ID zero unless an order has had no answer.
	attempt       Attempt
	run, orderRun run.ID
	down, open    bool
	// agreed is the attempt that has closed the standby, and whole what its fence says.
	agreed uint64
	whole  bool
	// replaced is an earlier owner of the job, which may say one more word.
	replaced Attempt
}

// laggard is a node of the primary's whose policy is old, since it is cut off or slow.
type laggard struct {
	exists bool
	stop   *wire.Stop
	// word is what it has read, and has yet to act on.
	word *chainpb.Word
	seen *wire.Stop
}

type world struct {
	flaw flaw
	// These are how many more of each there may be.
	orders, faults, unfences int

	last      *chainpb.Word
	backupEnd hlc.Timestamp

	stop                       *wire.Stop
	now, written, rangesStop   hlc.Timestamp
	laggard                    laggard
	rejoined, mayNotHaveLooked bool

	standbys [2]standbyState
}

func (w *world) policy() *wire.Policy {
	p := &wire.Policy{Stop: w.stop}
	if w.rejoined {
		p.Standby = &wire.StandbyPolicy{Created: w.stop.Lifted, Rejoin: &api.Rejoin{}}
	}
	return p
}

func (w *world) lifted() bool { return w.stop.GetPhase() == wire.Stop_LIFTED }

func (w *world) primaryWrites() bool {
	return w.lifted() && !w.rejoined && w.rangesStop <= w.stop.GetLifted()
}

func (w *world) anyOpen() bool { return w.standbys[0].open || w.standbys[1].open }

func (w *world) say(word *chainpb.Word) {
	word.Number = w.last.Number + 1
	w.last = word
}

func (w *world) lift(reason string) {
	w.stop = lifted(w.stop, reason, w.now+liftedAt)
	w.now += period
}

// broken returns the promise that the world breaks, if any.
func (w *world) broken() string {
	if w.standbys[0].open && w.standbys[1].open {
		return "two standbys take writes"
	}
	for _, s := range w.standbys {
		switch {
		case s.open && s.whole && s.attempt.Applied < w.written:
			return "a switch has lost a write"
		case s.open && w.primaryWrites() && !w.mayNotHaveLooked:
			return "two clusters take writes"
		}
	}
	// A fence that still counts is stored in the policy at the next look, where an operator can see and end it.
	counts := w.last.Kind == chainpb.Word_FENCE && !w.rejoined && !unfenced(w.stop, url, w.last)
	if w.lifted() && !counts && (w.rangesStop > w.stop.GetLifted() || w.laggardRefuses()) {
		return "writes are refused, and the policy has no stop"
	}
	return ""
}

// laggardRefuses is that node's gate, once it has the policy again.
func (w *world) laggardRefuses() bool {
	if w.flaw == keepsSighting {
		return w.laggard.seen != nil
	}
	return binds(w.laggard.seen, w.policy())
}

// event offers one thing that may happen. Its change is made to a copy of the world.
type event func(name string, change func(*world))

func (w *world) events(may event) {
	w.primaryEvents(may)
	w.laggardEvents(may)
	w.operatorEvents(may)
	for i := range w.standbys {
		w.standbyEvents(i, may)
	}
}

func (w *world) primaryEvents(may event) {
	if w.rejoined {
		return
	}
	may("the primary looks", func(w *world) {
		w.mayNotHaveLooked = false
		w.takeStep(w.stop, w.last, false)
	})
	if underWay(w.stop) && w.faults > 0 {
		may("the primary tires of the switch", func(w *world) {
			w.faults--
			w.takeStep(w.stop, w.last, true)
		})
	}
	if w.stop.GetPhase() == wire.Stop_STOPPING && w.faults > 0 {
		may("the primary gives the switch up without the storage", func(w *world) {
			w.faults--
			w.lift(reasonOverdue)
		})
	}
}

// takeStep is a lookout's tend. Its change of the policy fails if that has changed, and its word if another has come first.
func (w *world) takeStep(stop *wire.Stop, last *chainpb.Word, overdue bool) {
	current := stop == w.stop
	reply := func(word *chainpb.Word) {
		if last == w.last {
			w.say(answering(last, word))
		}
	}
	step := next(stop, url, last, overdue)
	if w.flaw == confirmsFromAfar && stop.GetPhase() == wire.Stop_FENCED && stop.LastCommit != 0 && last.Repeats != 0 && !last.Confirmed {
		step, stop = confirm, changed(stop, func(stop *wire.Stop) { stop.Word = last })
	}
	switch {
	case step == answer:
		reply(&chainpb.Word{Kind: chainpb.Word_ALIVE})
	case step == decline:
		reply(&chainpb.Word{Kind: chainpb.Word_CALLED_OFF})
	case step == confirm:
		reply(confirmation(stop))
	case step == offer && stop.Phase == wire.Stop_OFFERED:
		reply(&chainpb.Word{Kind: chainpb.Word_STOPPED, End: stop.LastCommit})
	case !current:
	case step == record:
		w.stop = stopFor(stop, url, last, w.now+stoppedAt)
	case step == lift:
		w.lift("called off")
	case step == offer:
		w.sweep(wire.Stop_OFFERED)
		w.backupEnd = w.stop.LastCommit
	case stop.GetPhase() == wire.Stop_FENCED && stop.LastCommit == 0:
		w.sweep(wire.Stop_FENCED)
	}
}

func (w *world) sweep(phase wire.Stop_Phase) {
	w.rangesStop = max(w.rangesStop, w.stop.Since)
	w.stop = changed(w.stop, func(stop *wire.Stop) { stop.Phase, stop.LastCommit = phase, w.now+stoppedAt })
}

func (w *world) laggardEvents(may event) {
	l := w.laggard
	switch {
	case !l.exists && w.faults > 0 && !w.rejoined:
		may("a node is cut off", func(w *world) { w.faults, w.laggard = w.faults-1, laggard{exists: true, stop: w.stop} })
		may("a node stands still after its look", func(w *world) { w.faults, w.laggard = w.faults-1, laggard{exists: true, stop: w.stop, word: w.last} })
	case l.word != nil:
		may("the node acts on its look", func(w *world) {
			w.takeStep(l.stop, l.word, false)
			w.laggard = laggard{}
		})
	case l.exists:
		may("the node that is cut off looks", func(w *world) {
			if step := next(l.stop, url, w.last, false); step != record && step != lift || w.flaw == confirmsFromAfar {
				w.takeStep(l.stop.CloneVT(), w.last, false)
			} else if l.seen == nil && w.last.Kind == chainpb.Word_FENCE && l.stop.GetPhase() == wire.Stop_LIFTED {
				w.laggard.seen = stopFor(l.stop, url, w.last, w.now+stoppedAt)
			}
		})
	}
	if l.seen == nil {
		return
	}
	may("the node returns, and its pass over the ranges ends", func(w *world) {
		stop := stopWithoutPolicy(l.stop, url, l.seen.Word)
		if w.flaw == sweepsByClock {
			stop = stopFor(l.stop, url, l.seen.Word, w.now+stoppedAt)
		}
		w.rangesStop, w.laggard = max(w.rangesStop, stop.Since), laggard{}
	})
}

func (w *world) operatorEvents(may event) {
	follows := func(s standbyState) bool { return !s.open && (s.down || s.attempt.ID == 0 && !s.attempt.Closed) }
	if w.unfences > 0 && !w.lifted() && follows(w.standbys[0]) && follows(w.standbys[1]) {
		may("unfence, without the storage", (*world).unfence)
		may("unfence", func(w *world) {
			if forbidsWrites(w.last) || w.last.Kind == chainpb.Word_SWITCH {
				w.say(answering(w.last, &chainpb.Word{Kind: chainpb.Word_CALLED_OFF}))
			}
			w.unfence()
		})
	}
	if !w.anyOpen() || w.rejoined || underWay(w.stop) {
		return
	}
	stopForRejoin := func(w *world) {
		if w.lifted() {
			w.stop = stopFor(w.stop, "", &chainpb.Word{Kind: chainpb.Word_FENCE}, w.now+stoppedAt)
		}
	}
	may("a rejoin fails, and its advice is followed", func(w *world) {
		stopForRejoin(w)
		if w.flaw == advisesUnfence && w.unfences > 0 {
			w.unfence()
		}
	})
	may("the old primary rejoins", func(w *world) {
		stopForRejoin(w)
		w.lift("rejoined")
		w.rejoined = true
	})
}

func (w *world) unfence() {
	w.unfences--
	w.lift(reasonUnfenced)
}

func (w *world) standbyEvents(i int, may event) {
	s := w.standbys[i]
	if s.attempt.Standby == "" {
		return
	}
	mayHere := func(name string, change func(*world, *standbyState)) {
		may(s.attempt.Standby+": "+name, func(w *world) { change(w, &w.standbys[i]) })
	}
	if s.replaced.ID != 0 {
		mayHere("an earlier owner speaks", func(w *world, s *standbyState) {
			w.move(&s.replaced, true)
			s.replaced = Attempt{}
		})
	}
	switch {
	case s.open:
		return
	case s.down:
		mayHere("starts", func(_ *world, s *standbyState) { s.down = false })
		return
	case s.attempt.Closed && w.flaw == opensUnasked:
		mayHere("opens", func(_ *world, s *standbyState) { s.open = true })
	case MayCallOff(s.attempt.Standby, w.last) && s.attempt.ID == 0:
		mayHere("calls the switch off", func(w *world, _ *standbyState) {
			w.say(answering(w.last, &chainpb.Word{Kind: chainpb.Word_CALLED_OFF}))
		})
	}
	if w.orders > 0 {
		for name, mode := range orders {
			mayHere(name, func(w *world, s *standbyState) {
				mode.Standby, mode.ID, mode.Applied, mode.Closed = s.attempt.Standby, uint64(w.orders), s.attempt.Applied, s.attempt.Closed
				s.attempt, s.orderRun = mode, s.run
				w.orders--
			})
		}
	}
	if s.attempt.ID != 0 {
		w.orderEvents(s, mayHere)
	}
}

func (w *world) orderEvents(s standbyState, may func(string, func(*world, *standbyState))) {
	if w.flaw != outlivesStop && Lapsed(&wire.OrderAttempt{Run: uint64(s.orderRun), Until: hlc.Max}, s.run, w.now) {
		may("finds its order over", func(_ *world, s *standbyState) { s.endOrder() })
		return
	}
	if w.faults > 0 {
		may("refuses, as when an answer is lost or its caller has gone", func(w *world, s *standbyState) {
			w.faults--
			s.endOrder()
		})
		may("stops", func(w *world, s *standbyState) {
			w.faults--
			s.down, s.run, s.attempt.Spoken = true, s.run+1, false
		})
		may("gets another owner", func(w *world, s *standbyState) {
			w.faults--
			s.replaced, s.attempt.Spoken = s.attempt, false
		})
	}
	if s.attempt.Closed && s.agreed == s.attempt.ID {
		may("opens", func(_ *world, s *standbyState) { s.open = true })
		return
	}
	for name, impatient := range map[string]bool{"moves": false, "has waited in vain, and moves": true} {
		may(name, func(w *world, s *standbyState) {
			switch w.move(&s.attempt, impatient) {
			case Refuse:
				s.endOrder()
			case Open:
				s.attempt.Closed, s.agreed, s.whole = true, s.attempt.ID, w.last.Whole
			}
		})
	}
}

func (s *standbyState) endOrder() {
	s.attempt = Attempt{Standby: s.attempt.Standby, Applied: s.attempt.Applied, Closed: s.attempt.Closed}
}

// move is one round of a standby's talk.
func (w *world) move(a *Attempt, impatient bool) Move {
	if !a.Closed && !a.AsApplied && !a.Spoken {
		a.Applied = w.backupEnd
	}
	judge := *a
	judge.Unanswered = impatient
	if w.flaw == usesOldOffer && w.last.Kind == chainpb.Word_STOPPED || w.flaw == usesOldFence && w.last.Kind == chainpb.Word_FENCE {
		judge.ID = w.last.Order
	}
	move := judge.Next(w.last)
	if w.flaw == asksAfterFence && move == Repeat {
		move = Ask
	}
	switch move {
	case Apply:
		a.Applied = w.backupEnd
	case Ask, Repeat, Request, Fence, TakeOver:
		w.say(a.Word(move, w.last))
		a.Spoken = true
		w.mayNotHaveLooked = w.mayNotHaveLooked || move == TakeOver
	}
	return move
}

// key tells worlds apart.
func (w *world) key(seed maphash.Seed) uint64 {
	plain := *w
	plain.flaw, plain.last, plain.stop, plain.laggard = "", nil, nil, laggard{exists: w.laggard.exists}
	key := binary.BigEndian.AppendUint64(nil, maphash.Comparable(seed, plain))
	key = strconv.AppendBool(strconv.AppendBool(key, w.laggard.stop == w.stop), w.laggard.word == w.last)
	for _, m := range []interface{ MarshalVT() ([]byte, error) }{w.last, w.stop, w.laggard.stop, w.laggard.word, w.laggard.seen} {
		encoded, _ := m.MarshalVT()
		key = append(append(key, byte(len(encoded))), encoded...)
	}
	return maphash.Bytes(seed, key)
}
