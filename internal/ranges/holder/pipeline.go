package holder

import (
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var fateUnknown = probe.New("commit_fate_unknown")

// A range takes no new write while this much is on its way through the log.
const (
	maxWaiting      = 32 << 10
	maxWaitingBytes = 32 << 20
)

// keepTime is how long a proposal that nobody waits for may be kept back for the range's next one. Most of an
// entry's cost is its exchange of messages, which it then shares.
const keepTime = 100 * time.Millisecond

// proposal is a command on its way through the log.
type proposal struct {
	next *proposal
	// A transaction's command is encoded at once, while it is in the processor's cache, and only that is kept.
	// One with a table may bring memory that ends with that, and is then encoded around it.
	command *command.Command
	encoded []byte
	size    int
	// intent is the one that the command adds to the range or, unless it stays, takes out again.
	intent *txn.Intent
	stays  bool
	// idle says that nobody waits for it, so it may be kept back.
	idle bool
	// call, if set, gets response when the command applies or, if that is nil, the timestamp and rows.
	call      *Call
	response  *wire.Response
	timestamp hlc.Timestamp
	rows      []*wire.Row
	end       chan struct{}
}

func (p *proposal) answer() {
	if p.response == nil {
		p.response = &wire.Response{Timestamp: p.timestamp, Rows: p.rows}
	}
	p.call.Done(p.response)
}

// ended returns a channel that is closed once the proposal has applied or is given up.
func (p *proposal) ended() <-chan struct{} {
	if p.end == nil {
		p.end = make(chan struct{})
	}
	return p.end
}

// pipeline holds the proposals that have not applied yet, in log order, and decides when they go. It does no I/O.
type pipeline struct {
	sequence uint64
	// The replica has those before untaken.
	first, untaken, last *proposal
	count, bytes         int
	// due says that it has been asked to take the others. If not, they are kept back until keptUntil.
	due       bool
	keptUntil time.Duration
	// obsolete names records that the next suitable command removes.
	obsolete []*command.Record
	// exclusive changes the range's state or works in bulk. There is one such at a time, so each is
	// made from the applied state.
	exclusive *proposal
	// bulks counts the proposals that worked in bulk.
	bulks uint64
}

// add numbers a proposal's command, and reports whether the replica must now be asked to take it.
func (l *pipeline) add(p *proposal, cmd *command.Command, bounds span.Span, mono func() time.Duration) (ask bool) {
	l.sequence++
	cmd.Sequence = l.sequence
	if len(l.obsolete) > 0 && (p.intent != nil || cmd.ReleaseTo != 0) {
		for _, name := range l.obsolete {
			if bounds.Contains(name.Key) {
				cmd.Records = append(cmd.Records, name)
			}
		}
		l.obsolete = nil
	}
	switch p.size = cmd.SizeVT(); {
	case p.command == nil:
		p.encoded = make([]byte, p.size)
	case len(p.encoded) >= p.size:
		p.encoded = p.encoded[len(p.encoded)-p.size:]
	default:
		p.encoded = nil
	}
	if p.encoded != nil {
		_, _ = cmd.MarshalToSizedBufferVT(p.encoded) // The generated encoders have no way to fail.
	}
	if l.last == nil {
		l.first = p
	} else {
		l.last.next = p
	}
	l.last, l.count, l.bytes = p, l.count+1, l.bytes+p.size
	if l.untaken == nil {
		if l.untaken = p; p.idle {
			l.keptUntil = mono() + keepTime
		}
	}
	return !p.idle && l.release()
}

// release ends the keeping back, and reports whether the replica must be asked to take the proposals.
func (l *pipeline) release() (ask bool) {
	ask = !l.due && l.untaken != nil
	l.due = l.due || ask
	return ask
}

// take appends the commands that it has not given before, unless all are being kept back.
func (l *pipeline) take(taken []command.Proposal) []command.Proposal {
	if !l.due {
		return taken
	}
	for ; l.untaken != nil; l.untaken = l.untaken.next {
		taken = append(taken, command.Proposal{Command: l.untaken.command, Encoded: l.untaken.encoded})
		l.untaken.encoded = nil
	}
	l.due = false
	return taken
}

// pop takes out the first proposal, which has applied or never will. It returns nil if there is none.
func (l *pipeline) pop() *proposal {
	p := l.first
	if p == nil {
		return nil
	}
	if p == l.untaken {
		l.untaken = p.next
	}
	if l.first, p.next = p.next, nil; l.first == nil {
		l.last, l.due = nil, false
	}
	if l.count, l.bytes = l.count-1, l.bytes-p.size; p == l.exclusive {
		l.exclusive = nil
	}
	if p.end != nil {
		close(p.end)
	}
	return p
}

// nextTick returns the monotonic time at which the pipeline wants a tick, or zero.
func (l *pipeline) nextTick(mono time.Duration) time.Duration {
	switch {
	case l.first == nil:
		return 0
	case l.first == l.untaken && !l.due:
		return l.keptUntil
	}
	return mono
}

// room makes a write wait while the pipeline is full.
func (l *pipeline) room() verdict {
	if l.count >= maxWaiting || l.bytes >= maxWaitingBytes {
		return waitFor(Until(l.first.ended()))
	}
	return verdict{}
}

// awaitExclusive makes a request wait until it may propose something exclusive.
func (l *pipeline) awaitExclusive() verdict {
	if l.exclusive != nil {
		return waitFor(Until(l.exclusive.ended()))
	}
	return verdict{}
}

// abandon empties the pipeline, and returns the proposals that have calls, each with its response. If lost is true they
// are known never to apply.
func (l *pipeline) abandon(lost bool, route *wire.Route) (unanswered []*proposal) {
	for l.first != nil {
		taken := l.first != l.untaken
		p := l.pop()
		if p.call == nil {
			continue
		}
		p.response, unanswered = &wire.Response{Redirect: true, Routes: []*wire.Route{route}}, append(unanswered, p)
		if p.call.Request.Commit != nil && taken && !lost {
			fateUnknown.Hit()
			p.response = wire.Failure(api.Errorf(api.Code_OUTCOME_UNKNOWN, "range %d lost its holder during the commit", route.Range.Id))
		}
	}
	return unanswered
}
