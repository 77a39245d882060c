// Package fence is the primary's side of a promotion. It looks for a standby's word under the cluster's backup URLs, shows
// that the cluster lives, and stops its writes for a switch or at a fence.
//
// The words at a URL are numbered, and stored by put-if-absent. So of a standby's fence and the primary's going on, only one
// takes place. The cluster's own state is a [wire.Stop] in its policy. Several nodes look at once, and any may take any step.
package fence

import (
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
)

// next is the primary's rule (S12). The stop must be known from before the word was read. overdue says that a switch has had its time.
func next(stop *wire.Stop, url string, last *chainpb.Word, overdue bool) step {
	phase, kind := stop.GetPhase(), last.Kind
	switching := kind == chainpb.Word_SWITCH || kind == chainpb.Word_STOPPED
	own := switching && sameSwitch(stop.GetWord(), last)
	switch {
	case kind == chainpb.Word_FENCE && phase != wire.Stop_FENCED:
		return record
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
	case own, phase == wire.Stop_FENCED, underWay(stop) && (switching || last.WantsLink):
		return decline
	case switching:
		return record
	}
	return answer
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
		if stop.Phase = wire.Stop_FENCED; underWay(earlier) {
			stop.Since, stop.LastCommit = earlier.Since, earlier.LastCommit
		}
	case chainpb.Word_STOPPED:
		stop.Phase, stop.Reason = wire.Stop_OFFERED, "the primary has lost its record of the switch, as when its disks are put back"
	}
	return stop
}
