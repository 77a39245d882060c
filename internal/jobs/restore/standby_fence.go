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
// It keeps nothing but the words themselves, so a new owner or a repeated order goes on from the last.

const (
	// silence is how long a primary has to show that it lives.
	silence     = 5 * time.Second
	listenEvery = 50 * time.Millisecond
	// A switch has the primary make links while it still takes writes, until one is applied within caughtUp, or for so many rounds.
	caughtUp, catchUpRounds = 2 * time.Second, 3
	// linkWithin bounds the wait for such a link, so that no order takes effect long after it was given.
	linkWithin = 2 * time.Minute

	ifUnfenced = "make sure that the primary takes no writes, and give --unfenced"
)

var (
	// errInterrupted has the order tried again from the start.
	errInterrupted = errors.New("another word has come first")
	errLives       = api.Errorf(api.Code_REFUSED, "the primary lives, and has writes that this cluster would lose: use 'waybill standby promote --switch' "+
		"to take over from it, or --drill to leave it running. If it is broken, stop all its nodes and order this again")
	errRival = api.Errorf(api.Code_REFUSED, "another standby of this backup is being promoted: wait for the outcome")
)

// leavesFence reports whether an order makes sure of the primary.
func leavesFence(order *api.PromoteStandbyRequest) bool {
	return order.GetMode() != api.PromoteStandbyRequest_DRILL && order.GetMode() != api.PromoteStandbyRequest_UNFENCED
}

// talk is the work on one order.
type talk struct {
	*standby
	order *api.PromoteStandbyRequest
	store blob.Store
	last  *chainpb.Word
}

// introduce has the primary look more often, if the storage takes that within a moment.
func (s *standby) introduce(ctx context.Context, primary string, key []byte) {
	ctx, cancel := context.WithTimeout(retry.Optional(ctx), time.Second)
	defer cancel()
	if store, err := s.Blobs(ctx, s.req.Url); err == nil {
		_, _, _ = archive.Say(ctx, store, &chainpb.Word{}, &chainpb.Word{Primary: primary, Key: key, Standby: s.DB.Router().Cluster()})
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
	t := &talk{standby: s, store: store}
	if t.listen(ctx) != nil {
		return false
	}
	switch kind := t.last.Kind; {
	case t.said(chainpb.Word_ALIVE):
		at.SharesUrl = true
	case kind == chainpb.Word_FOLLOW, kind == chainpb.Word_ALIVE, kind == chainpb.Word_CALLED_OFF: // Any other word must stay the last.
		_ = t.say(ctx, &chainpb.Word{Kind: chainpb.Word_ASK})
	}
	return at.SharesUrl
}

// leaveFence returns the standby's fence once the backup has it, or nil if the order wants none.
func (s *standby) leaveFence(ctx context.Context, order *api.PromoteStandbyRequest) (*chainpb.Word, error) {
	if !leavesFence(order) {
		return nil, nil
	}
	// Only an earlier node takes such an order during an upgrade, and its caller expects no fence.
	if has, err := s.Has(ctx, protocol.Fences); err != nil || !has && order.Mode == api.PromoteStandbyRequest_UNSTATED {
		return nil, err
	}
	store, err := s.Blobs(ctx, s.req.Url)
	if err != nil {
		return nil, err
	}
	t := &talk{standby: s, order: order, store: store}
	if err := t.listen(ctx); err != nil {
		return nil, err
	}
	if err = t.conclude(ctx); err != nil && ctx.Err() == nil && !job.Passes(err) && !errors.Is(err, errInterrupted) {
		t.callOff(ctx, err)
	}
	switch {
	case !t.said(chainpb.Word_FENCE):
		return nil, err
	case order.Mode == api.PromoteStandbyRequest_SWITCH && !t.last.Whole:
		return nil, api.Errorf(api.Code_REFUSED, "an earlier order has fenced the primary without its last writes: finish that with 'waybill standby promote'")
	}
	return t.last, nil
}

// checkMayFence fails while an earlier node may own the job, and promote unasked.
func (c Config) checkMayFence(ctx context.Context) error {
	has, err := c.Has(ctx, protocol.Fences)
	if !has && err == nil {
		return api.Errorf(api.Code_REFUSED, "this cluster cannot fence the primary until its upgrade is finished: run 'waybill upgrade finish', or %s", ifUnfenced)
	}
	return err
}

// said reports whether the last word is of a kind, and about this standby.
func (t *talk) said(kind chainpb.Word_Kind) bool {
	return t.last.Kind == kind && t.last.Standby == t.DB.Router().Cluster()
}

func (t *talk) conclude(ctx context.Context) error {
	at, switches := t.saved.Standby, t.order.Mode == api.PromoteStandbyRequest_SWITCH
	switch {
	case t.said(chainpb.Word_FENCE):
		return nil
	case t.last.Kind == chainpb.Word_FENCE:
		return t.objection()
	case t.said(chainpb.Word_STOPPED) && (!t.order.AsApplied || at.Applied >= t.last.End):
	case !switches:
		return t.takeOver(ctx)
	default:
		if err := t.requestSwitch(ctx); err != nil {
			return err
		}
	}
	if err := t.reach(ctx, t.last.End); err != nil {
		return err
	}
	if err := t.checkLevel(ctx); err != nil {
		return err
	}
	return t.fence(ctx, true)
}

// takeOver fences a primary that stays silent.
func (t *talk) takeOver(ctx context.Context) error {
	released, err := archive.ReleasedAt(ctx, t.store)
	if err != nil {
		return errNoStorage(err)
	}
	switch at := t.saved.Standby; {
	case !at.HeedsFences:
		return api.Errorf(api.Code_REFUSED, "the primary made its links before it had finished its upgrade, so no fence would stop it. "+
			"If it lives, run 'waybill upgrade finish' there, and give --switch. Otherwise %s", ifUnfenced)
	case released >= at.Applied:
		return api.Errorf(api.Code_REFUSED, "the primary has released this backup, and so would see no fence. "+
			"If it lives, run 'waybill backup create' there, and give --switch. Otherwise %s", ifUnfenced)
	}
	t.handle.Report("asking whether the primary lives", 0, 0, "")
	t.saved.Standby.SharesUrl = t.saved.Standby.SharesUrl || t.said(chainpb.Word_ALIVE)
	if answered, err := t.ask(ctx, &chainpb.Word{Kind: chainpb.Word_ASK}, silence); err != nil {
		return err
	} else if answered {
		return t.objection()
	}
	if !t.order.AsApplied {
		if moved, err := t.applyMore(ctx); err != nil {
			return err
		} else if moved {
			return errLives
		}
	}
	if !t.saved.Standby.SharesUrl {
		return api.Errorf(api.Code_REFUSED, "the primary backs up to another URL than this standby follows, and has never answered here. "+
			"If this is a copy of its backup, it may live, and would see no fence: %s", ifUnfenced)
	}
	return t.fence(ctx, false)
}

// requestSwitch returns once the primary has stopped.
func (t *talk) requestSwitch(ctx context.Context) (err error) {
	if scope := chainpb.Set(t.saved.Standby.Scope); len(scope.Gaps(keys.Users)) > 0 {
		return api.Errorf(api.Code_REFUSED, "a switch stops all of the primary's writes, and this standby has only %s: back up all keys to its URL first", chain.Describe(scope))
	}
	var answered bool
	switch {
	case t.said(chainpb.Word_SWITCH):
		answered, err = t.await(ctx, fence.SwitchWithin)
	case t.last.Kind == chainpb.Word_SWITCH, t.last.Kind == chainpb.Word_STOPPED:
		return errRival
	default:
		if err := t.catchUp(ctx); err != nil {
			return err
		}
		t.handle.Report("waiting for the primary's last link", 0, 0, "")
		answered, err = t.ask(ctx, &chainpb.Word{Kind: chainpb.Word_SWITCH}, fence.SwitchWithin)
	}
	switch {
	case err != nil || t.said(chainpb.Word_STOPPED):
		return err
	case answered:
		return t.objection()
	}
	return api.Errorf(api.Code_REFUSED, "the primary has made no last link within %v: see its 'waybill status'. If it is lost, promote without --switch", fence.SwitchWithin)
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
			if answered, err := t.ask(ctx, &chainpb.Word{Kind: chainpb.Word_ASK, WantsLink: true, Job: id}, silence); err != nil {
				return err
			} else if !answered {
				return api.Errorf(api.Code_REFUSED, "the primary does not answer through the backup's storage. If it is lost, promote without --switch. "+
					"If it lives, this must be its backup and no copy, and it must reach the storage, have finished its upgrade, and not have released the backup")
			} else if !t.said(chainpb.Word_ALIVE) {
				return t.objection()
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

func (t *talk) fence(ctx context.Context, whole bool) error {
	err := t.say(ctx, &chainpb.Word{Kind: chainpb.Word_FENCE, End: t.saved.Standby.Applied, Whole: whole})
	if errors.Is(err, errInterrupted) {
		return t.objection()
	} else if err != nil {
		return api.Errorf(api.Code_REFUSED, "the fence may have been left, and the primary then takes no writes: order the promotion again once the storage answers")
	}
	return nil
}

// objection says what stands against the order, by the last word.
func (t *talk) objection() error {
	switch {
	case t.said(chainpb.Word_ALIVE):
		return errLives
	case t.said(chainpb.Word_CALLED_OFF):
		return api.Errorf(api.Code_REFUSED, "the promotion is off: %s", t.last.Reason)
	case t.last.Standby == t.DB.Router().Cluster():
		return errInterrupted // An earlier owner of the job has spoken.
	case t.last.Kind == chainpb.Word_FENCE:
		return api.Errorf(api.Code_REFUSED, "another standby of this backup, cluster %.16q, has taken over as of %s. If that one is lost too, give --unfenced",
			t.last.Standby, hlc.Format(t.last.End))
	}
	return errRival
}

// callOff lets the primary of a switch that has failed go on at once. Otherwise that does so after a minute.
func (t *talk) callOff(ctx context.Context, why error) {
	ctx = retry.Optional(ctx)
	for t.listen(ctx) == nil && (t.said(chainpb.Word_SWITCH) || t.said(chainpb.Word_STOPPED)) {
		if err := t.say(ctx, &chainpb.Word{Kind: chainpb.Word_CALLED_OFF, Reason: storable(why).Message}); !errors.Is(err, errInterrupted) {
			return
		}
	}
}

// ask says a word, and reports whether another follows it in time.
func (t *talk) ask(ctx context.Context, word *chainpb.Word, within time.Duration) (answered bool, err error) {
	if err := t.say(ctx, word); err != nil {
		return false, err
	}
	return t.await(ctx, within)
}

func (t *talk) await(ctx context.Context, within time.Duration) (answered bool, err error) {
	for asked, began := t.last.Number, time.Now(); time.Since(began) < within; {
		if err := pace.Wait(ctx, listenEvery); err != nil {
			return false, err
		}
		if err := t.listen(ctx); err != nil || t.last.Number != asked {
			return err == nil, err
		}
	}
	return false, nil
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
	word.Primary, word.Key, word.Standby, word.Order = t.saved.Standby.Cluster, t.saved.Standby.Key, t.DB.Router().Cluster(), t.order.GetOrder()
	stored, won, err := archive.Say(ctx, t.store, t.last, word)
	if err != nil {
		return errNoStorage(err)
	}
	if t.last = stored; !won {
		return errInterrupted
	}
	return nil
}

func errNoStorage(err error) error {
	return api.Errorf(api.Code_REFUSED, "the primary cannot be asked or fenced, since the files %s* of the backup cannot be read and written (%v): mend that, or %s", archive.WordsPrefix, err, ifUnfenced)
}
