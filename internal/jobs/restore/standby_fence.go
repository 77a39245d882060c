package restore

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/jobs/fence"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// This file has the standby's side of a promotion: what it says to the primary (S12). Package fence has the other.
// That has the rule too, and this file carries out its moves.

const (
	// silence is how long a primary has to show that it lives.
	silence     = 5 * time.Second
	listenEvery = 50 * time.Millisecond
	// A switch has the primary make links while it still takes writes, until one is applied within caughtUp, or for so many rounds.
	caughtUp, catchUpRounds = 2 * time.Second, 3
	// linkWithin bounds the wait for such a link.
	linkWithin = 2 * time.Minute

	ifUnfenced = "make sure that the primary takes no writes, and give --unfenced"
)

var (
	// errInterrupted has the order tried again from the start.
	errInterrupted = errors.New("another word has come first")
	errLives       = api.Errorf(api.Code_REFUSED, "the primary lives, and has writes that this cluster would lose: use 'waybill standby promote --switch' "+
		"to take over from it, or --drill to leave it running. If it is broken, stop all its nodes and order this again")
	errUnfinishedUpgrade = api.Errorf(api.Code_REFUSED, "this cluster cannot fence the primary until its upgrade is finished: run 'waybill upgrade finish', or %s", ifUnfenced)
	errRival             = api.Errorf(api.Code_REFUSED, "another standby of this backup is being promoted: wait for the outcome")
)

// leavesFence reports whether an order makes sure of the primary.
func leavesFence(order *api.PromoteStandbyRequest) bool {
	return order.GetMode() != api.PromoteStandbyRequest_DRILL && order.GetMode() != api.PromoteStandbyRequest_UNFENCED
}

// talk is one owner's work on an order.
type talk struct {
	*standby
	order   *order
	attempt fence.Attempt
	store   blob.Store
	last    *chainpb.Word
}

func (s *standby) newTalk(store blob.Store, o *order) *talk {
	return &talk{standby: s, order: o, store: store, attempt: fence.Attempt{
		Standby: s.DB.Router().Cluster(), ID: o.attempt.GetId(), Closed: s.saved.Standby.Promoting,
		Switch: o.GetMode() == api.PromoteStandbyRequest_SWITCH, AsApplied: o.GetAsApplied(),
	}}
}

// introduce has the primary look more often, if the storage takes that within a moment.
func (s *standby) introduce(ctx context.Context, primary string, key []byte) {
	ctx, cancel := context.WithTimeout(retry.Optional(ctx), time.Second)
	defer cancel()
	if store, err := s.Blobs(ctx, s.req.Url); err == nil {
		_, _, _ = archive.Say(ctx, store, &chainpb.Word{}, &chainpb.Word{Primary: primary, Key: key, Standby: s.DB.Router().Cluster()})
	}
}

// announceRejoin is introduce for a cluster that may have spoken at the URL before. The word's time tells the primary that the
// cluster's own backups are of a history that it has given up.
func (s *standby) announceRejoin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(retry.Optional(ctx), time.Second)
	defer cancel()
	store, err := s.Blobs(ctx, s.req.Url)
	if err != nil {
		return
	}
	t := s.newTalk(store, &order{})
	if t.listen(ctx) != nil {
		return
	}
	// Any other word must stay the last.
	if t.last.Kind == chainpb.Word_FOLLOW || t.last.Kind == chainpb.Word_CALLED_OFF || t.said(chainpb.Word_ALIVE) {
		_ = t.say(ctx, &chainpb.Word{Kind: chainpb.Word_FOLLOW, Standby: t.attempt.Standby, End: s.DB.Router().Time()})
	}
}

// seekEcho finds out, a step at each call, whether the primary hears what is said at a URL that its links do not name. That
// may be another name of its storage, or a copy. It reports whether the answer has just come.
func (s *standby) seekEcho(ctx context.Context, store blob.Store) bool {
	at := s.saved.Standby
	if at.SharesUrl || !at.HeedsFences {
		return false
	}
	ctx, cancel := context.WithTimeout(retry.Optional(ctx), time.Second)
	defer cancel()
	t := s.newTalk(store, &order{})
	if t.listen(ctx) != nil {
		return false
	}
	switch kind := t.last.Kind; {
	case t.said(chainpb.Word_ALIVE):
		at.SharesUrl = true
	case kind == chainpb.Word_FOLLOW, kind == chainpb.Word_ALIVE, kind == chainpb.Word_CALLED_OFF: // Any other word must stay the last.
		_ = t.say(ctx, t.word(fence.Ask))
	}
	return at.SharesUrl
}

// leaveFence returns the attempt's fence once the backup has it, or nil if the order wants none.
func (s *standby) leaveFence(ctx context.Context, o *order) (*chainpb.Word, error) {
	if !leavesFence(o.PromoteStandbyRequest) {
		return nil, nil
	}
	// Only an earlier node takes such an order during an upgrade, and its caller expects no fence.
	if has, err := s.Has(ctx, protocol.Fences); err != nil || !has && o.Mode == api.PromoteStandbyRequest_UNSTATED {
		return nil, err
	}
	if o.attempt == nil {
		return nil, errUnfinishedUpgrade
	}
	store, err := s.Blobs(ctx, s.req.Url)
	if err != nil {
		return nil, err
	}
	t := s.newTalk(store, o)
	if err := t.listen(ctx); err != nil {
		return nil, err
	}
	if err = t.conclude(ctx); err != nil && ctx.Err() == nil && !job.Passes(err) && !errors.Is(err, errInterrupted) {
		_ = t.callOff(ctx, err) // It also finds a fence whose answer was lost.
	}
	if t.next() != fence.Open {
		return nil, err
	}
	return t.last, nil
}

// checkMayFence fails while an earlier node may own the job, and promote unasked.
func (c Config) checkMayFence(ctx context.Context) error {
	has, err := c.Has(ctx, protocol.Attempts)
	if !has && err == nil {
		return errUnfinishedUpgrade
	}
	return err
}

// said reports whether the last word is of a kind, and about this standby.
func (t *talk) said(kind chainpb.Word_Kind) bool {
	return t.last.Kind == kind && t.last.Standby == t.attempt.Standby
}

func (t *talk) next() fence.Move {
	t.attempt.Applied = t.saved.Standby.Applied
	return t.attempt.Next(t.last)
}

func (t *talk) word(move fence.Move) *chainpb.Word {
	t.attempt.Applied = t.saved.Standby.Applied
	return t.attempt.Word(move, t.last)
}

// conclude makes the rule's moves until the standby may open for writes.
func (t *talk) conclude(ctx context.Context) (err error) {
	for err == nil {
		switch move := t.next(); move {
		case fence.Open:
			return nil
		case fence.Ask, fence.Repeat:
			err = t.begin(ctx, move)
		case fence.Request:
			t.handle.Report("waiting for the primary's last link", 0, 0, "")
			err = t.say(ctx, t.word(move))
		case fence.Wait:
			err = t.await(ctx)
		case fence.Apply:
			err = t.reach(ctx, t.last.End)
		case fence.Fence, fence.TakeOver:
			err = t.fence(ctx, move)
		default:
			err = t.objection()
		}
	}
	return err
}

// begin puts the attempt's first question to the primary, unless its answer could not count.
func (t *talk) begin(ctx context.Context, move fence.Move) error {
	at := t.saved.Standby
	switch scope := chainpb.Set(at.Scope); {
	case !t.attempt.Switch:
		if err := t.checkHeedsFence(ctx); err != nil {
			return err
		}
	case len(scope.Gaps(keys.Users)) > 0:
		return api.Errorf(api.Code_REFUSED, "a switch stops all of the primary's writes, and this standby has only %s: back up all keys to its URL first", chain.Describe(scope))
	case move == fence.Ask:
		return t.catchUp(ctx)
	}
	t.handle.Report("asking whether the primary lives", 0, 0, "")
	at.SharesUrl = at.SharesUrl || t.said(chainpb.Word_ALIVE)
	return t.say(ctx, t.word(move))
}

func (t *talk) checkHeedsFence(ctx context.Context) error {
	released, err := archive.ReleasedAt(ctx, t.store)
	switch at := t.saved.Standby; {
	case err != nil:
		return errNoStorage(err)
	case !at.HeedsFences:
		return api.Errorf(api.Code_REFUSED, "the primary made its links before it had finished its upgrade, so no fence would stop it. "+
			"If it lives, run 'waybill upgrade finish' there, and give --switch. Otherwise %s", ifUnfenced)
	case released >= at.Applied:
		return api.Errorf(api.Code_REFUSED, "the primary has released this backup, and so would see no fence. "+
			"If it lives, run 'waybill backup create' there, and give --switch. Otherwise %s", ifUnfenced)
	}
	return nil
}

// checkSilence fails unless the primary's silence shows that it is lost, or cannot reach the storage.
func (t *talk) checkSilence(ctx context.Context) error {
	switch {
	case t.order.AsApplied:
	case t.attempt.Closed:
		if err := t.checkClosedTerms(ctx, t.order); err != nil {
			return err
		}
	default:
		if moved, err := t.applyMore(ctx); err != nil {
			return err
		} else if moved {
			return errLives
		}
	}
	if !t.saved.Standby.SharesUrl && !t.said(chainpb.Word_FENCE) {
		return api.Errorf(api.Code_REFUSED, "the primary backs up to another URL than this standby follows, and has never answered here. "+
			"If this is a copy of its backup, it may live, and would see no fence: %s", ifUnfenced)
	}
	return nil
}

// catchUp keeps the last link small, since the writes wait for that.
func (t *talk) catchUp(ctx context.Context) error {
	for range catchUpRounds {
		t.handle.Report("waiting for a link of the primary's", 0, 0, "")
		var began time.Time
		for id, end := uint64(0), hlc.Timestamp(0); end == 0; id, end = t.last.Job, t.last.End {
			switch {
			case id == 0:
			case began.IsZero():
				began = time.Now()
			case time.Since(began) > linkWithin:
				return api.Errorf(api.Code_REFUSED, "the primary's job %d has made no link within %v: order the switch again once it has", id, linkWithin)
			default:
				pace.Sleep(ctx, time.Since(began)/4)
			}
			ask := t.word(fence.Ask)
			ask.Job = id
			if err := t.say(ctx, ask); err != nil {
				return err
			}
			if err := t.await(ctx); err != nil || t.next() != fence.Request {
				return err // The rule has the answer judged.
			}
		}
		if err := t.reach(ctx, t.last.End); err != nil || time.Since(began) < caughtUp {
			return err
		}
	}
	return nil
}

// reach applies the backup up to a time that the primary has named.
func (t *talk) reach(ctx context.Context, end hlc.Timestamp) error {
	for t.saved.Standby.Applied < end {
		if moved, err := t.applyMore(ctx); err != nil {
			return err
		} else if !moved && t.saved.Standby.Applied < end {
			return api.Errorf(api.Code_REFUSED, "the backup lacks the primary's link that ends at %s", hlc.Format(end))
		}
	}
	return nil
}

func (t *talk) fence(ctx context.Context, move fence.Move) error {
	var err error
	if move == fence.TakeOver {
		err = t.checkSilence(ctx)
	} else if !t.attempt.Closed {
		err = t.checkLevel(ctx)
	}
	if err != nil {
		return err
	}
	err = t.say(ctx, t.word(move))
	if errors.Is(err, errInterrupted) {
		return nil // The rule has the word judged that came first.
	} else if err != nil {
		return api.Errorf(api.Code_REFUSED, "the fence may have been left, and the primary then takes no writes: order the promotion again once the storage answers")
	}
	return nil
}

// objection says why the rule refuses the order.
func (t *talk) objection() error {
	const ifLost = "If it is lost, promote without --switch"
	switch kind, own := t.last.Kind, t.attempt.Owns(t.last); {
	case kind == chainpb.Word_FENCE && !t.said(kind):
		return api.Errorf(api.Code_REFUSED, "another standby of this backup, cluster %.16q, has taken over as of %s. If that one is lost too, %s",
			t.last.Standby, hlc.Format(t.last.End), ifUnfenced)
	case !t.attempt.Spoken && t.attempt.Closed:
		return api.Errorf(api.Code_REFUSED, "the primary has gone on since an earlier order was broken off, and this cluster can apply no more links. %s", followAgain)
	case !own && t.attempt.Spoken && t.said(kind):
		return errInterrupted // An earlier owner of the job has spoken.
	case !own:
		return errRival
	case kind == chainpb.Word_ALIVE:
		return errLives
	case kind == chainpb.Word_CALLED_OFF:
		return api.Errorf(api.Code_REFUSED, "the promotion is off: %s", t.last.Reason)
	case kind == chainpb.Word_SWITCH:
		return api.Errorf(api.Code_REFUSED, "the primary has made no last link within %v: see its 'waybill status'. %s", fence.SwitchWithin, ifLost)
	case kind == chainpb.Word_ASK:
		return api.Errorf(api.Code_REFUSED, "the primary does not answer through the backup's storage. %s. "+
			"If it lives, this must be its backup and no copy, and it must reach the storage, have finished its upgrade, and not have released the backup", ifLost)
	case !t.last.Confirmed:
		return api.Errorf(api.Code_REFUSED, "an earlier order has left a fence, and the primary does not say whether it has taken writes since. %s. "+
			"If it lives, it must reach the storage, and be upgraded", ifLost)
	case t.attempt.Closed:
		return api.Errorf(api.Code_REFUSED, "an earlier order has fenced the primary without its last writes: to take over without those, use 'waybill standby promote --as-applied'")
	}
	return api.Errorf(api.Code_REFUSED, "an earlier order has fenced the primary without its last writes: run 'waybill backup create' there, and order this again")
}

// callOff lets the primary of a switch that has failed go on at once. Otherwise that does so after a minute.
func (t *talk) callOff(ctx context.Context, why error) error {
	ctx = retry.Optional(ctx)
	for {
		if err := t.listen(ctx); err != nil || !fence.MayCallOff(t.attempt.Standby, t.last) {
			return err
		}
		word := t.word(fence.Refuse)
		word.Order, word.Reason = t.last.Order, storable(why).Message
		if err := t.say(ctx, word); !errors.Is(err, errInterrupted) {
			return err
		}
	}
}

// await waits for the word after the last. It gives up only on a read that began after the primary's time was up.
func (t *talk) await(ctx context.Context) error {
	within := silence
	if t.last.Kind == chainpb.Word_SWITCH {
		within = fence.SwitchWithin
	}
	for asked, began := t.last.Number, time.Now(); !t.attempt.Unanswered; {
		if err := pace.Wait(ctx, listenEvery); err != nil {
			return err
		}
		due := time.Since(began) >= within
		if err := t.listen(ctx); err != nil || t.last.Number != asked {
			return err
		}
		t.attempt.Unanswered = due
	}
	return nil
}

func (t *talk) listen(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, listWithin)
	defer cancel()
	last, err := archive.LastWord(ctx, t.store, t.last)
	if err != nil {
		return errNoStorage(err)
	}
	t.last = last
	return nil
}

// say fails with errInterrupted if another word has come first.
func (t *talk) say(ctx context.Context, word *chainpb.Word) error {
	ctx, cancel := context.WithTimeout(ctx, listWithin)
	defer cancel()
	word.Primary, word.Key = t.saved.Standby.Cluster, t.saved.Standby.Key
	stored, won, err := archive.Say(ctx, t.store, t.last, word)
	if err != nil {
		return errNoStorage(err)
	}
	t.last, t.attempt.Spoken, t.attempt.Unanswered = stored, true, false
	if !won {
		return errInterrupted
	}
	return nil
}

func errNoStorage(err error) error {
	return api.Errorf(api.Code_REFUSED, "the primary cannot be asked or fenced, since the files %s* of the backup cannot be read and written (%v): mend that, or %s", archive.WordsPrefix, err, ifUnfenced)
}
