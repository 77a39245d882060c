package fence

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// This file has the steps of a stop.

const (
	// SwitchWithin is how long a switch may keep the writes stopped before the primary calls it off.
	SwitchWithin = time.Minute
	// sweepWithin bounds one pass over the ranges, so that one which is down does not keep a node from looking.
	sweepWithin   = 20 * time.Second
	reasonOverdue = "the switch had stopped the primary's writes for a minute"
)

var errOvertaken = errors.New("another node has taken that step")

func deadline(stop *wire.Stop) hlc.Timestamp { return hlc.Add(stop.Since, SwitchWithin) }

// replace changes the policy's stop, unless another node has.
func (s *Service) replace(ctx context.Context, was, next *wire.Stop) error {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	return s.EditPolicy(ctx, func(p *wire.Policy) error {
		if !proto.Equal(p.Stop, was) {
			return errOvertaken
		}
		p.Stop = next
		return nil
	})
}

func changed(stop *wire.Stop, change func(*wire.Stop)) *wire.Stop {
	stop = stop.CloneVT()
	change(stop)
	return stop
}

// record stops the writes. Gossip takes that to most nodes at once, and the pass over the ranges makes sure of the rest.
func (l *lookout) record(ctx context.Context, earlier *wire.Stop, word *chainpb.Word) error {
	stop := stopFor(earlier, l.url, word, l.DB.Router().Time())
	err := l.replace(ctx, earlier, stop)
	switch {
	case err == nil:
		l.Note("The cluster takes no writes: " + Describe(stop) + ".")
		if stop.Phase != wire.Stop_OFFERED && stop.LastCommit == 0 {
			return l.stopRanges(ctx, stop)
		}
	// Users' ranges may serve while the cluster's own tables do not.
	case stop.Phase == wire.Stop_FENCED && !errors.Is(err, errOvertaken) && !l.swept:
		_, err = sweep(ctx, l.DB, stopWithoutPolicy(earlier, l.url, word).Since)
		l.swept = err == nil
	}
	return err
}

// sweep has every range store a stop, and returns a time after which none has a commit, or can still get one (S13).
func sweep(ctx context.Context, db *kv.DB, since hlc.Timestamp) (last hlc.Timestamp, err error) {
	ctx, cancel := context.WithTimeout(ctx, sweepWithin)
	defer cancel()
	err = db.Router().Every(ctx, keys.BackedUp, func(part span.Span) *wire.Request {
		return &wire.Request{Key: part.Start, End: part.End, StopWrites: &wire.StopWrites{Since: since}}
	}, func(_ span.Span, resp *wire.Response) error {
		last = max(last, resp.Timestamp)
		return nil
	})
	return last, err
}

func (s *Service) stopRanges(ctx context.Context, stop *wire.Stop) error {
	last, err := sweep(ctx, s.DB, stop.Since)
	if err != nil {
		return err
	}
	return s.replace(ctx, stop, changed(stop, func(stop *wire.Stop) {
		if stop.LastCommit = last; stop.Phase == wire.Stop_STOPPING {
			stop.Job = api.NewJobID()
		}
	}))
}

// link starts a backup unless that is done, and returns its end or its failure once it has one.
func (s *Service) link(ctx context.Context, url string, id uint64) (end hlc.Timestamp, failure string, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	j, err := s.StartBackup(ctx, &api.StartBackupRequest{Job: id, Url: url})
	if err != nil || !j.State.Finished() {
		return 0, "", err
	} else if j.State != api.Job_SUCCEEDED {
		return 0, "the primary could not make a link: " + strings.ToValidUTF8(j.Error.GetMessage(), "?"), nil
	}
	var link api.BackupLink
	err = link.UnmarshalVT(j.Result)
	return link.End, "", err
}

// offer takes a switch as far as it can now: the ranges stop, a link ends above all their commits, and the standby is told.
func (l *lookout) offer(ctx context.Context, stop *wire.Stop, request *chainpb.Word) error {
	l.heardAt = time.Now()
	if stop.LastCommit == 0 {
		return l.stopRanges(ctx, stop)
	}
	end, failure, err := l.link(ctx, stop.Url, stop.Job)
	switch {
	case failure != "":
		return l.lift(ctx, stop, failure)
	case end == 0:
		return err
	case end < stop.LastCommit: // A link's end goes by clocks.
		return l.replace(ctx, stop, changed(stop, func(stop *wire.Stop) { stop.Job = api.NewJobID() }))
	case stop.Phase == wire.Stop_STOPPING:
		if err := l.replace(ctx, stop, changed(stop, func(stop *wire.Stop) { stop.Phase = wire.Stop_OFFERED })); err != nil {
			return err
		}
	}
	return l.reply(ctx, request, &chainpb.Word{Kind: chainpb.Word_STOPPED, End: end})
}

func lifted(stop *wire.Stop, reason string, now hlc.Timestamp) *wire.Stop {
	return &wire.Stop{Since: stop.GetSince(), Lifted: max(stop.GetSince(), stop.GetLifted(), now), Url: stop.GetUrl(), Word: stop.GetWord(), Reason: reason}
}

// lift needs no pass over the ranges, since each goes by its node's policy.
func (s *Service) lift(ctx context.Context, stop *wire.Stop, reason string) error {
	err := s.replace(ctx, stop, lifted(stop, reason, s.DB.Router().Time()))
	if err == nil {
		s.Note("The cluster takes writes again. The switch to its standby is off: " + reason + ".")
	}
	return err
}
