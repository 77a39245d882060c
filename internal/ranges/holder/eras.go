package holder

import (
	"cmp"
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// This file holds each time that a request names against the range's eras (S11). Admission calls it, and nothing else does.

// Past is what a node knows of the history that all ranges share. No method blocks.
type Past interface {
	Run() run.Run
	// AloneSince returns the setting of that name, or zero.
	AloneSince() hlc.Timestamp
}

const untilAlone = "Once the other has stopped for good, set alone_since to now, which ends this for later times"

var errUnnamed = api.Errorf(api.Code_REFUSED, "this cluster has taken these keys over from another, whose timestamps look like its own: "+
	"send the stamp that came with the time, or name the cluster that gave it, with --cluster, the header or metadata waybill-cluster, "+
	"WithCluster, or an import's ReadIn. "+untilAlone)

// checkTimes fails if a request names a time that may be from another history than the range's (F2, I12, X1).
func (h *core) checkTimes(c *Call) error {
	req := c.Request
	if stamp := req.Stamp(); stamp != 0 && h.env.Past != nil {
		if err := run.Check(run.ID(stamp), h.env.Past.Run().ID); err != nil {
			return err
		}
	}
	if err := h.checkIndexes(req); err != nil {
		return err
	}
	bare := isBare(req)
	check := func(use command.Use, ts hlc.Timestamp) error {
		return h.checkTime(use, ts, &wire.Span{Start: req.Key, End: req.End}, bare)
	}
	switch t := cmp.Or(req.Commit.GetTxn(), req.Prepare.GetTxn()); {
	case t != nil:
		return h.checkReads(t, bare)
	case req.Refresh != nil && req.Refresh.From < req.Refresh.To:
		r := req.Refresh
		return cmp.Or(check(command.ReadOn, r.To), check(command.WriteOn, r.From), check(command.Unnamed, onlyIf(r.Unnamed, r.From)))
	case req.Refresh != nil:
		return check(command.ReadOn, req.Refresh.To)
	case req.Export.GetWithinPeriod():
		return check(command.CutAt, req.Export.Start)
	case req.Export.GetChangesOnly():
		e := req.Export
		return cmp.Or(check(useOfStart(e), e.Start), check(command.FollowTo, e.End), check(command.ShowAt, onlyIf(e.ChosenEnd, e.End)),
			check(command.FollowUnnamed, onlyIf(e.Unnamed, e.Start)))
	case req.ImportStep != nil:
		since := h.guardedSince(req.ImportStep)
		return cmp.Or(check(command.ImportOn, since), check(command.Unnamed, onlyIf(req.ImportStep.Unnamed, since)))
	default:
		if err := check(command.ShowAt, cmp.Or(req.Get.GetTimestamp(), req.Scan.GetTimestamp())); err != nil && !req.InTxn && !req.Get.GetReverts() {
			return err
		}
		use := useOfRead(req)
		if use == command.ScanOn && (isProbe(req) || req.Scan.Timestamp <= h.state.Standby.GetComplete()) {
			use = command.ScanAnew
		}
		// A link's start is judged by the record of its parent instead.
		return check(use, cmp.Or(req.Get.GetTimestamp(), req.Scan.GetTimestamp(), req.History.GetTimestamp(),
			req.Export.GetEnd(), req.Witness.GetEnd(), c.timestamp))
	}
}

// isBare reports whether a request's times may be from an earlier run, and its caller has not taken that risk.
// An import is asked only as it begins, since it does not outlast its run.
func isBare(req *wire.Request) bool {
	if step := req.ImportStep; step != nil {
		return step.Step == wire.ImportStep_BEGIN && !step.Unproven
	}
	return !isProbe(req) && req.Run == 0 && !req.Export.GetUnproven()
}

// isProbe recognises how a revert asks whether a range covers its time. No row has been given before it, or the scan would have begun.
func isProbe(req *wire.Request) bool { return req.Scan.GetLimit() == 1 && !req.Begun && !req.InTxn }

// onlyIf returns a time if it is wanted, or else zero.
func onlyIf(wanted bool, ts hlc.Timestamp) hlc.Timestamp {
	if wanted {
		return ts
	}
	return 0
}

func (h *core) checkReads(t *wire.Txn, bare bool) error {
	for _, read := range t.Reads {
		err := cmp.Or(h.checkTime(command.WriteOn, t.ReadTimestamp, read, bare), h.checkTime(command.Unnamed, onlyIf(t.Unnamed, t.ReadTimestamp), read, bare))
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

func (h *core) checkTime(use command.Use, ts hlc.Timestamp, of *wire.Span, bare bool) error {
	if ts == 0 {
		return nil
	}
	var era command.Era
	if len(h.eras) > 0 {
		era = h.eras.Refusing(use, ts, of.Span())
	}
	if era.Cause == command.BesideAnother && ts >= h.aloneSince() {
		return nil
	}
	if era.Cause == command.Own && bare && h.needsRun(use, ts, of.Start) {
		present := h.env.Past.Run()
		if present.ID == 0 {
			return run.ErrNone
		}
		if ts < present.Began {
			era = command.Era{Cause: command.BeforeRun, Until: present.Began}
		}
	}
	switch {
	case era.Cause == command.Own:
		return nil
	case use == command.Unnamed:
		return errUnnamed
	case use == command.WriteOn:
		return txn.Conflict(of.Start)
	}
	// It names no window, so that nobody takes it for a feed that is only behind (F6).
	return api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: %s%s", showTime(ts), explain(era), remedy(use, era))
}

// aloneSince returns the time from which no other cluster gives times for the range's keys. An operator's word covers no later takeover.
func (h *core) aloneSince() hlc.Timestamp {
	if h.env.Past != nil {
		if alone := h.env.Past.AloneSince(); h.state.TookOver() <= hlc.Add(alone, hlc.MaxOffset) {
			return alone
		}
	}
	return hlc.Max
}

// sharedUntil is aloneSince for some keys, or zero if no other cluster has had any of them.
func (h *core) sharedUntil(of span.Span) hlc.Timestamp {
	if h.eras.Refusing(command.Unnamed, hlc.Max-1, of).Cause == command.Own {
		return 0
	}
	return h.aloneSince()
}

// needsRun reports whether a bare time is good only if it lies in the present run. What a standby has from its primary is the same
// in any history of its own, and a time that has passed out of the history is refused for that.
func (h *core) needsRun(use command.Use, ts hlc.Timestamp, key []byte) bool {
	return h.env.Past != nil && use.Minds(command.BeforeRun) && keys.IsData(key) && ts > h.state.Standby.GetComplete() && ts >= h.state.Oldest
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
	case command.BeforeFill:
		return "this cluster was empty until a restore filled it at " + until + ", and a restore brings no past. Read the backup that was restored, or "
	case command.Unnoted:
		return "release c0f6c2cb ran this cluster as a standby, and did not note which keys it lacked before " + until + ". Use the primary's backup, or "
	case command.BeforeRun:
		return "all nodes were down before " + until + ", and a bare time cannot show that their disks were not put back then: "
	case command.BesideAnother:
		return "this cluster has taken these keys over from another, and a bare time does not say which of them gave it: "
	case command.WhileEmpty:
		return "this cluster was empty until it became a standby, and may have been read so: "
	case command.GivenUp:
		return "this cluster gave up its own writes of that time when it rejoined a backup: "
	case command.LeftWithPrimary:
		return "this cluster took over as of " + showTime(era.From-1) + ", and lacks what its primary wrote from then until " + until +
			". If that was nothing, as in a planned switch, name the time of the takeover; otherwise "
	default:
		return "the backup that this cluster followed did not have all of these keys then: "
	}
}

// remedy says what to do about a time that is refused for a use. Only a read may just name another. Whoever goes on from
// the time has what it saw then, and would keep that.
func remedy(use command.Use, era command.Era) string {
	cause := era.Cause
	var risk string
	if cause == command.BeforeRun || cause == command.BesideAnother {
		risk = ", or take that risk with --unproven (in the clients and the API, unproven)"
	}
	if cause == command.BesideAnother {
		risk += ". " + untilAlone
	}
	switch use {
	case command.ReadAt, command.ShowAt, command.ScanOn, command.ScanAnew, command.ReadOn, command.FollowTo:
		if cause == command.WhileEmpty || cause == command.GivenUp {
			return fmt.Sprintf("name a time that it has applied, such as %d, or read again at a later time", era.From-1)
		}
		return "read again at a later time"
	case command.ImportOn:
		return "make the input again from a new snapshot" + risk
	default:
		if risk != "" {
			return "start from a cursor, which a feed or a new scan gives" + risk
		}
		return "start again from a new scan, whose cursor a feed can follow"
	}
}
