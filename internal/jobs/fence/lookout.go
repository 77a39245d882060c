package fence

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/retry"
)

// lookout is one node's watch on one URL.
type lookout struct {
	*Service
	url string
	// key is that of the cluster's chain there.
	key   atomic.Pointer[[]byte]
	end   func()
	store blob.Store
	// last is the last word that it has read, and heardAt when that was new.
	last    *chainpb.Word
	heardAt time.Time
	// swept says that it has told the ranges of a fence which the policy could not take.
	swept bool
}

// lookAtStart gives up after a moment, since an outage of the storage must stop no primary.
func (l *lookout) lookAtStart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	for range (retry.Policy{First: busyEvery, Max: lookEvery}).Attempts(ctx) {
		if _, err := l.look(ctx); err == nil {
			return
		}
	}
}

func (l *lookout) run(ctx context.Context) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for ; ctx.Err() == nil; pace.Sleep(ctx, l.pause()) {
		for !l.onDuty() {
			if !pace.Sleep(ctx, lookEvery) {
				return
			}
		}
		err := panics.Logged(l.Logger, func() error { return l.tend(ctx) })
		if err != nil && !errors.Is(err, errOvertaken) && l.last.GetNumber() > 0 && ctx.Err() == nil {
			warnings.Do(func() { l.Logger.Warn("cannot hear or answer the cluster's standby", "url", l.url, "error", err) })
		}
	}
}

func (l *lookout) pause() time.Duration {
	switch {
	case time.Since(l.heardAt) < busyFor:
		return busyEvery
	case l.last != nil && l.last.Number == 0:
		return idleEvery
	}
	return lookEvery
}

// look returns the last word, and closes this node's gate if that calls for it. One to another cluster counts as none.
func (l *lookout) look(ctx context.Context) (_ *chainpb.Word, err error) {
	if l.store == nil {
		if l.store, err = l.Blobs(ctx, l.url); err != nil {
			return nil, err
		}
	}
	ctx, cancel := briefly(ctx)
	defer cancel()
	seen := l.Gate.seen.Load() // This look may be older than one that sets it meanwhile.
	last, err := archive.LastWord(ctx, l.store, l.last)
	if err != nil {
		return nil, err
	}
	if last.Number != l.last.GetNumber() && last.Kind != chainpb.Word_FOLLOW && (last.Kind != chainpb.Word_FENCE || last.Repeats != 0) {
		l.heardAt = time.Now()
	}
	// A recovery may have given the cluster a new ID.
	if l.last = last; last.Primary != l.Cluster && (len(last.Key) == 0 || !bytes.Equal(last.Key, *l.key.Load())) || spent(last, l.Gate.policy()) {
		last = &chainpb.Word{}
	}
	l.Gate.see(seen, l.url, last, l.DB.Router().Time())
	return last, nil
}

func briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(retry.Optional(ctx), callWithin)
}

// tend looks once, and takes the step that is due.
func (l *lookout) tend(ctx context.Context) error {
	p := l.Gate.policy()
	stop := p.GetStop()
	overdue := underWay(stop) && l.DB.Router().Time() > deadline(stop)
	last, err := l.look(ctx)
	// No standby can take over by a switch that was not offered, so giving it up needs no storage.
	if overdue && stop.Phase == wire.Stop_STOPPING && stop.Url == l.url && (err != nil || !forbidsWrites(last)) {
		return l.lift(ctx, stop, reasonOverdue)
	}
	// A fence that any node has seen counts, though the storage may be out of reach by now.
	if seen := l.Gate.unrecorded(p); seen.GetPhase() == wire.Stop_FENCED && seen.Url == l.url && last.GetKind() != chainpb.Word_FENCE {
		last, err = seen.Word, nil
	}
	if err != nil {
		return err
	}
	step := next(stop, l.url, last, overdue)
	if step == nothing {
		if stop.GetPhase() == wire.Stop_FENCED && stop.LastCommit == 0 {
			return l.stopRanges(ctx, stop)
		}
		return nil
	}
	has, err := l.Has(ctx, protocol.Fences)
	switch {
	case !has && step == answer && !last.WantsLink:
	case !has && last.Kind == chainpb.Word_FENCE, err != nil:
		return err
	case !has:
		return l.callOff(ctx, last, "the primary's upgrade is not finished: run 'waybill upgrade finish' there")
	}
	switch step {
	case answer:
		return l.answer(ctx, last)
	case decline:
		return l.callOff(ctx, last, whyDeclined(stop, l.url, last))
	case record:
		return l.record(ctx, stop, last)
	case offer:
		return l.offer(ctx, stop, last)
	case confirm:
		return l.reply(ctx, last, confirmation(stop))
	default:
		return l.lift(ctx, stop, cmp.Or(last.Reason, "another order has taken its place"))
	}
}

func whyDeclined(stop *wire.Stop, url string, last *chainpb.Word) string {
	switch {
	case unfenced(stop, url, last):
		return reasonUnfenced
	case wantsLastingOffer(last):
		return "the standby's release could lose writes in a switch: upgrade the standby, and run 'waybill upgrade finish' there"
	case stop.Phase != wire.Stop_FENCED && sameSwitch(stop.Word, last):
		return cmp.Or(stop.Reason, reasonOverdue)
	}
	return "the primary takes no writes: " + Describe(stop)
}

// reply says a word in answer to another. It does nothing if another node or the standby has spoken first.
func (l *lookout) reply(ctx context.Context, to, word *chainpb.Word) error {
	ctx, cancel := briefly(ctx)
	defer cancel()
	_, _, err := archive.Say(ctx, l.store, to, answering(to, word))
	return err
}

func answering(to, word *chainpb.Word) *chainpb.Word {
	word.Primary, word.Key, word.Standby, word.Order, word.Once = to.Primary, to.Key, to.Standby, to.Order, to.Once
	return word
}

func (l *lookout) callOff(ctx context.Context, to *chainpb.Word, reason string) error {
	return l.reply(ctx, to, &chainpb.Word{Kind: chainpb.Word_CALLED_OFF, Reason: reason})
}

// answer shows that the cluster lives. A link is begun only under an ID that the standby repeats, so all nodes mean the same one.
func (l *lookout) answer(ctx context.Context, ask *chainpb.Word) error {
	alive := &chainpb.Word{Kind: chainpb.Word_ALIVE, Job: ask.Job}
	if ask.WantsLink && ask.Job == 0 {
		alive.Job = api.NewJobID()
	} else if ask.WantsLink {
		var failure string
		// The answer is due even if the cluster's tables are out of reach.
		if alive.End, failure, _ = l.link(ctx, l.url, ask.Job); failure != "" {
			return l.callOff(ctx, ask, failure)
		}
	}
	return l.reply(ctx, ask, alive)
}
