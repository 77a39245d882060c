package fence

import (
	"cmp"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
)

// Move is what a standby does about the last word at its URL.
type Move int

// The moves of a standby.
const (
	// Refuse ends the attempt. The last word gives the reason.
	Refuse Move = iota
	// Ask finds out whether the primary lives. For a switch, that also makes links until the standby has caught up.
	Ask
	// Repeat says an earlier attempt's fence again, for the primary to confirm. Any other word would hide the fence from one that has yet to see it.
	Repeat
	// Request has the primary stop its writes.
	Request
	// Wait gives the primary its time to answer.
	Wait
	// Apply reads the backup up to the word's end.
	Apply
	// Fence leaves a fence after the primary's word about its last commit.
	Fence
	// TakeOver leaves one after its silence.
	TakeOver
	// Open ends the exchange: the standby may take writes.
	Open
)

// Attempt is what one owner of a standby's job knows of its work on an order.
type Attempt struct {
	Standby           string
	ID                uint64
	Switch, AsApplied bool
	Applied           hlc.Timestamp
	// Closed says that the standby can apply no more links, since an earlier attempt has begun to promote it.
	Closed bool
	// Spoken says that this owner has said a word, and Unanswered that the primary has had its time for the last.
	Spoken, Unanswered bool
}

// Lapsed reports whether an attempt is over, though nothing has refused it. An operator may have had the primary go on meanwhile.
func Lapsed(attempt *wire.OrderAttempt, current run.ID, now hlc.Timestamp) bool {
	return run.ID(attempt.Run) != current || now > attempt.Until
}

// Owns reports whether a word was said in this attempt, by either side.
func (a Attempt) Owns(word *chainpb.Word) bool {
	return word.Standby == a.Standby && word.Order == a.ID
}

// Next is the standby's rule (S12). It rests on no word of another attempt, since the primary may have been unfenced without the storage.
func (a Attempt) Next(last *chainpb.Word) Move {
	if !a.Owns(last) {
		return a.begin(last)
	}
	switch kind := last.Kind; {
	case forbidsWrites(last) && a.Applied < last.End:
		return Apply
	case kind == chainpb.Word_FENCE && last.Repeats == 0:
		return Open
	case kind == chainpb.Word_STOPPED:
		return Fence
	case kind == chainpb.Word_CALLED_OFF:
		return Refuse
	case kind != chainpb.Word_SWITCH && !a.Spoken:
		return a.begin(last) // An earlier owner has asked.
	case kind == chainpb.Word_ALIVE && a.Switch:
		return Request
	case last.Confirmed && (last.Whole || a.AsApplied):
		return Fence
	case kind == chainpb.Word_ALIVE, last.Confirmed:
		return Refuse
	case !a.Unanswered:
		return Wait
	case a.Switch:
		return Refuse
	}
	return TakeOver
}

func (a Attempt) begin(last *chainpb.Word) Move {
	own := last.Standby == a.Standby
	switch kind := last.Kind; {
	case a.Spoken, kind == chainpb.Word_FENCE && !own:
		return Refuse
	case kind == chainpb.Word_FENCE:
		return Repeat
	case a.Switch && (a.Closed || !own && (kind == chainpb.Word_SWITCH || kind == chainpb.Word_STOPPED)):
		return Refuse
	}
	return Ask
}

// Word returns what a move says after the last word.
func (a Attempt) Word(move Move, last *chainpb.Word) *chainpb.Word {
	word := &chainpb.Word{Standby: a.Standby, Order: a.ID, Once: true}
	switch move {
	case Ask:
		word.Kind, word.WantsLink = chainpb.Word_ASK, a.Switch
	case Request:
		word.Kind = chainpb.Word_SWITCH
	case Repeat:
		word.Kind, word.End, word.Repeats = chainpb.Word_FENCE, a.Applied, cmp.Or(last.Repeats, last.Order)
	case Fence, TakeOver:
		word.Kind, word.End, word.Whole = chainpb.Word_FENCE, a.Applied, move == Fence && (last.Kind == chainpb.Word_STOPPED || last.Whole)
	default:
		word.Kind = chainpb.Word_CALLED_OFF
	}
	return word
}

// MayCallOff reports whether a standby may tell its primary to go on. It never takes a fence back, since another owner of its job may have used that.
func MayCallOff(standby string, last *chainpb.Word) bool {
	return last.Standby == standby && (last.Kind == chainpb.Word_SWITCH || last.Kind == chainpb.Word_STOPPED)
}
