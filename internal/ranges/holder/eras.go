package holder

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// This file holds each time that a request names against the range's eras (S11). Admission calls it, and nothing else does.

// Past is what a node knows of the eras that all ranges share. A disk that was put back cannot have stored those. No method blocks.
type Past interface {
	// RunningFor returns for how long some node has always been running.
	RunningFor() time.Duration
	// InOutage reports whether none was running at a time, once the nodes have been asked. It fails if too few of them answer.
	InOutage(hlc.Timestamp) (down, asked bool, _ error)
	// AloneSince returns the setting of that name, or zero.
	AloneSince() hlc.Timestamp
}

const besideAnother = "this cluster has taken these keys over from another, whose timestamps look like its own: %s. " +
	"Once that one has stopped for good, set alone_since to now, which ends this for later times"

var (
	errAsking  = errors.New("the nodes are being asked about a time")
	errUnnamed = api.Errorf(api.Code_REFUSED, besideAnother,
		"name the cluster that gave the time, with --cluster, the header or metadata waybill-cluster, WithCluster, or an import's ReadIn")
	errUnnamedStart = api.Errorf(api.Code_NOT_COVERED, besideAnother, "start from a cursor or, if this cluster gave the time, round it down to a millisecond")
)

// checkTimes fails if a request names a time that may be from another history than the range's (F2, I12, X1).
func (h *core) checkTimes(c *Call, now hlc.Timestamp) error {
	req := c.Request
	check := func(use command.Use, ts hlc.Timestamp) error {
		return h.checkTime(use, ts, &wire.Span{Start: req.Key, End: req.End}, now)
	}
	switch t := cmp.Or(req.Commit.GetTxn(), req.Prepare.GetTxn()); {
	case t != nil:
		return h.checkReads(t, now)
	case req.Refresh != nil && req.Refresh.From < req.Refresh.To:
		r := req.Refresh
		return cmp.Or(check(command.ReadOn, r.To), check(command.WriteOn, r.From), check(command.Unnamed, onlyIf(r.Unnamed, r.From)))
	case req.Refresh != nil:
		return check(command.ReadOn, req.Refresh.To)
	case req.Export.GetWithinPeriod():
		return check(command.CutAt, req.Export.Start)
	case req.Export.GetChangesOnly():
		e := req.Export
		err := cmp.Or(check(useOfStart(e), e.Start), check(command.FollowTo, e.End))
		if err == nil && e.Unnamed && !isChosen(e.Start) && check(command.Unnamed, e.Start) != nil {
			return errUnnamedStart
		}
		return err
	case req.ImportStep != nil:
		since := h.guardedSince(req.ImportStep)
		return cmp.Or(check(command.ImportOn, since), check(command.Unnamed, onlyIf(req.ImportStep.Unnamed, since)))
	default:
		if err := check(command.ShowAt, cmp.Or(req.Get.GetTimestamp(), req.Scan.GetTimestamp())); err != nil && !req.InTxn {
			return err
		}
		// A link's start is judged by the record of its parent instead.
		return check(useOfRead(req), cmp.Or(req.Get.GetTimestamp(), req.Scan.GetTimestamp(), req.History.GetTimestamp(),
			req.Export.GetEnd(), req.Witness.GetEnd(), c.timestamp))
	}
}

// onlyIf returns a time if it is wanted, or else zero.
func onlyIf(wanted bool, ts hlc.Timestamp) hlc.Timestamp {
	if wanted {
		return ts
	}
	return 0
}

func (h *core) checkReads(t *wire.Txn, now hlc.Timestamp) error {
	for _, read := range t.Reads {
		err := cmp.Or(h.checkTime(command.WriteOn, t.ReadTimestamp, read, now), h.checkTime(command.Unnamed, onlyIf(t.Unnamed, t.ReadTimestamp), read, now))
		if err != nil || len(h.eras) == 0 { // Only the range's own eras differ by key.
			return err
		}
	}
	return nil
}

func useOfRead(req *wire.Request) command.Use {
	switch {
	case req.InTxn:
		return command.ReadOn
	case req.Scan.GetSurvey():
		return command.FollowTo
	case req.Scan.GetOfPresent():
		return command.ScanOn
	default:
		return command.ReadAt
	}
}

func useOfStart(export *wire.Export) command.Use {
	if export.BareStart {
		return command.FollowBare
	}
	return command.FollowFrom
}

// guardedSince returns the time by which a step judges its import's keys, or zero.
func (h *core) guardedSince(step *wire.ImportStep) hlc.Timestamp {
	switch step.Step {
	case wire.ImportStep_BEGIN, wire.ImportStep_INGEST, wire.ImportStep_DELETE, wire.ImportStep_RECONCILE, wire.ImportStep_PROMISE:
		imp := cmp.Or(h.state.Import(step.Import), &command.Import{OnExisting: step.OnExisting, UnchangedSince: step.UnchangedSince})
		if imp.Guarded() && imp.Phase != command.Import_COMMITTED && imp.Phase != command.Import_FENCED {
			return imp.UnchangedSince
		}
	}
	return 0
}

func (h *core) checkTime(use command.Use, ts hlc.Timestamp, of *wire.Span, now hlc.Timestamp) error {
	if ts == 0 {
		return nil
	}
	var era command.Era
	var err error
	if len(h.eras) > 0 {
		era = h.eras.Refusing(use, ts, of.Span())
	}
	if era.Cause == command.BesideAnother {
		return h.unlessAlone(ts)
	}
	if era.Cause == command.Own {
		era.Cause, err = h.clusterEra(use, ts, of.Start, now)
	}
	if era.Cause == command.Own {
		return err
	}
	if use == command.WriteOn {
		return txn.Conflict(of.Start)
	}
	// It names no window, so that nobody takes it for a feed that is only behind (F6).
	return api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: %s%s", showTime(ts), explain(era), remedy(use))
}

// unlessAlone refuses a time that another cluster may have given. An operator's word covers no later takeover.
func (h *core) unlessAlone(ts hlc.Timestamp) error {
	if h.env.Past != nil {
		if alone := h.env.Past.AloneSince(); h.state.TookOver() <= hlc.Add(alone, hlc.MaxOffset) && alone <= ts {
			return nil
		}
	}
	return errUnnamed
}

// clusterEra returns the cause of an era of all ranges that makes a time unfit for a use, or Own.
func (h *core) clusterEra(use command.Use, ts hlc.Timestamp, key []byte, now hlc.Timestamp) (command.Cause, error) {
	past := h.env.Past
	switch {
	// What a standby has from its primary is the same in any history of its own.
	case past == nil || use == command.ReadAt || use == command.ShowAt || ts <= h.state.Standby.GetComplete() || ts >= hlc.Add(now, -past.RunningFor()):
		return command.Own, nil
	case use.Minds(command.BeforeRestart) && ts >= h.state.Oldest:
		return command.BeforeRestart, nil
	case !use.Minds(command.InOutage) || isChosen(ts) || !keys.Users.Contains(key):
		return command.Own, nil
	}
	switch down, asked, err := past.InOutage(ts); {
	case !asked:
		return command.Own, errAsking
	case down:
		return command.InOutage, nil
	default:
		return command.Own, err
	}
}

// isChosen reports whether a time is a whole millisecond. Somebody chose such a one, and no cluster gave it.
func isChosen(ts hlc.Timestamp) bool { return ts%hlc.Timestamp(time.Millisecond) == 0 }

// refuseTime ends a try for an error of checkTimes.
func refuseTime(err error) verdict {
	if errors.Is(err, errAsking) {
		return waitFor(Wait{For: 10 * time.Millisecond})
	}
	return refuse(err)
}

// explain says what is wrong with an era's times. A remedy follows it.
func explain(era command.Era) string {
	switch until := showTime(era.Until); era.Cause {
	case command.BeforeLoss:
		return "some of these keys were recovered at " + until + ", and may have lost writes from before then: "
	case command.BeforeFoundLoss:
		return "a backup found at " + until + " that the cluster had lost writes, and an earlier time does not say whether its reader saw them: "
	case command.Reverted:
		return "a recovery gave up the history between " + showTime(era.From-1) + " and " + until + ": "
	case command.BeforeRestart:
		return "all nodes have been down since: "
	case command.InOutage:
		return "no node was running then, as far as the disks know. If you chose it, round it to a millisecond. " +
			"If the cluster gave it, they have been put back, and writes are lost: "
	case command.WhileEmpty:
		return fmt.Sprintf("this cluster was empty until it became a standby, and may have been read so. Name a time that it has applied, such as %d, or ", era.From-1)
	case command.LeftWithPrimary:
		return "this cluster took over as of " + showTime(era.From-1) + ", and lacks what its primary wrote from then until " + until +
			". If that was nothing, as in a planned switch, name the time of the takeover; otherwise "
	default:
		return "the backup that this cluster followed did not have all of these keys then: "
	}
}

// remedy says what to do about a time that is refused for a use.
func remedy(use command.Use) string {
	switch use {
	case command.ReadAt, command.ShowAt, command.ScanOn, command.ReadOn, command.FollowTo:
		return "read again at a later time"
	case command.ImportOn:
		return "make the input again from a new snapshot"
	default:
		return "start again from a new scan, whose cursor a feed can follow"
	}
}
