// Package fence has the rules by which a primary and its standbys agree on who takes writes, and the primary's side of that. It looks for a
// standby's word under the cluster's backup URLs, shows that the cluster lives, and stops its writes for a switch or at a fence.
//
// The words at a URL are numbered, and stored by put-if-absent. So of a standby's fence and the primary's going on, only one
// takes place. The cluster's own state is a [wire.Stop] in its policy. Several nodes look at once, and any may take any step.
//
// The primary's rule is in rule.go, and the standby's in attempt.go. Neither does any I/O, and a test searches their short histories.
package fence

import (
	"cmp"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
)

// step is what a primary does about the last word at a URL.
type step int

const (
	nothing step = iota
	// answer shows that the cluster lives.
	answer
	// decline calls the standby's order off.
	decline
	// record stops the writes because of the word.
	record
	// offer makes the last link, and tells of it.
	offer
	// lift takes writes again.
	lift
	// confirm tells a later attempt of the standby that the fence is still in force.
	confirm
)

// next is the primary's rule (S12). The stop must be known from before the word was read. overdue says that a switch has had its time.
func next(stop *wire.Stop, url string, last *chainpb.Word, overdue bool) step {
	phase, kind := stop.GetPhase(), last.Kind
	switching := kind == chainpb.Word_SWITCH || kind == chainpb.Word_STOPPED
	own := switching && sameSwitch(stop.GetWord(), last)
	switch {
	case unfenced(stop, url, last):
		return decline
	case kind == chainpb.Word_FENCE:
		return atFence(stop, url, last)
	case phase == wire.Stop_STOPPING && own && kind == chainpb.Word_STOPPED:
		return record // Its disks were put back to before its offer.
	case underWay(stop) && own && (overdue || stop.Reason != ""):
		return decline
	case underWay(stop) && own && kind == chainpb.Word_SWITCH:
		return offer
	case underWay(stop) && own:
		return nothing
	// Only a later word shows that no fence can follow the offer. One that is missing shows nothing.
	case underWay(stop) && stop.Url == url && last.Number > stop.Word.Number:
		return lift
	case !switching && kind != chainpb.Word_ASK:
		return nothing
	case own, phase == wire.Stop_FENCED, underWay(stop) && (switching || last.WantsLink), wantsLastingOffer(last):
		return decline
	case switching:
		return record
	}
	return answer
}

// atFence confirms only a word that the stop has. That shows the stop to be no older than the question, though the node may be cut off.
func atFence(stop *wire.Stop, url string, fence *chainpb.Word) step {
	switch {
	case stop.GetPhase() != wire.Stop_FENCED, ForRejoin(stop):
		return record
	case stop.Url != url, fence.Confirmed:
		return nothing
	case fence.Number > stop.Word.Number:
		return record
	case fence.Number == stop.Word.Number && fence.Repeats != 0 && stop.LastCommit != 0:
		return confirm
	}
	return nothing
}

// wantsLastingOffer reports whether a word begins the switch of a standby that might use the offer after an operator has ended the stop.
func wantsLastingOffer(word *chainpb.Word) bool {
	return !word.Once && (word.Kind == chainpb.Word_SWITCH || word.Kind == chainpb.Word_ASK && word.WantsLink)
}

// unfenced reports whether a word would stop the writes for an attempt that an operator has declared over. It is then to be taken back.
func unfenced(stop *wire.Stop, url string, word *chainpb.Word) bool {
	cause := stop.GetWord()
	if stop.GetPhase() != wire.Stop_LIFTED || stop.GetReason() != reasonUnfenced || stop.Url != url || !cause.GetOnce() {
		return false
	}
	attempt := cmp.Or(word.Repeats, word.Order)
	return forbidsWrites(word) && word.Once && word.Standby == cause.Standby && (attempt == cause.Order || attempt == cause.Repeats)
}

// binds reports whether a stop that a node has seen cause for is in force under a policy that has none.
func binds(seen *wire.Stop, p *wire.Policy) bool {
	return seen != nil && seen.Since > p.GetStop().GetLifted() && !unfenced(p.GetStop(), seen.Url, seen.Word) && !spent(seen.Word, p)
}

// confirmation is the answer to a repeated fence.
func confirmation(stop *wire.Stop) *chainpb.Word {
	return &chainpb.Word{Kind: chainpb.Word_FENCE, Repeats: stop.Word.Repeats, Confirmed: true, End: stop.Word.End, Whole: stop.LastCommit <= stop.Word.End}
}

// underWay reports whether a switch has stopped the writes, and is undecided.
func underWay(stop *wire.Stop) bool {
	return stop.GetPhase() == wire.Stop_STOPPING || stop.GetPhase() == wire.Stop_OFFERED
}

// sameSwitch reports whether a word is the cause of a stop, or the answer to that.
func sameSwitch(cause, word *chainpb.Word) bool {
	return cause != nil && cause.Standby == word.Standby && cause.Order == word.Order && word.Number-cause.Number <= 1
}

// forbidsWrites reports whether a standby has taken over by a word, or may do so at any moment.
func forbidsWrites(word *chainpb.Word) bool {
	return word.Kind == chainpb.Word_FENCE || word.Kind == chainpb.Word_STOPPED
}

// stopFor returns the stop that a word causes at a time, in place of an earlier one.
func stopFor(earlier *wire.Stop, url string, word *chainpb.Word, now uint64) *wire.Stop {
	stop := &wire.Stop{Phase: wire.Stop_STOPPING, Since: max(now, earlier.GetSince()+1, earlier.GetLifted()+1), Lifted: earlier.GetLifted(), Url: url, Word: word}
	switch word.Kind {
	case chainpb.Word_FENCE:
		stop.Phase = wire.Stop_FENCED
		if earlier.GetPhase() != wire.Stop_LIFTED {
			stop.Since, stop.LastCommit = earlier.Since, earlier.LastCommit
		}
	case chainpb.Word_STOPPED:
		stop.Phase, stop.Reason = wire.Stop_OFFERED, "the primary has lost its record of the switch, as when its disks are put back"
	}
	return stop
}

// stopWithoutPolicy returns the stop for a fence that the policy cannot take. It goes by no clock, so it began before any end of a stop
// that this node has yet to hear of, however late it reaches the ranges.
func stopWithoutPolicy(known *wire.Stop, url string, fence *chainpb.Word) *wire.Stop {
	return stopFor(known, url, fence, fence.End)
}
