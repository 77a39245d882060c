package holder

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// useOfRead says what a request does with the time at which it reads.
func useOfRead(req *wire.Request) command.Use {
	if req.Export.GetChangesOnly() || req.Scan.GetSurvey() {
		return command.FollowTo
	}
	return command.ReadAt
}

// useOfStart says what a feed's export does with its start.
func useOfStart(export *wire.Export) command.Use {
	switch {
	case export.WithinPeriod:
		return command.CutAt
	case export.BareStart:
		return command.FollowBare
	default:
		return command.FollowFrom
	}
}

// remedy says what to do about a time that is refused for a use.
func remedy(use command.Use) string {
	switch use {
	case command.ReadAt, command.FollowTo:
		return "read again at a later time"
	case command.WriteOn:
		return "make the input again from a new snapshot"
	default:
		return "start again from a new scan, whose cursor a feed can follow"
	}
}

func (h *core) recordsEras() bool { return h.env.Has == nil || h.env.Has(protocol.Eras) }

// checkEra refuses a time that may be from another history than the range's (F2, I12, S11). It names no window, so that
// nobody takes it for a feed that is only behind (F6).
func checkEra(state *command.State, use command.Use, ts hlc.Timestamp, of span.Span) error {
	switch standby := state.Standby; state.Refuses(use, ts, of) {
	case command.BeforeLoss:
		return api.Errorf(api.Code_NOT_COVERED, "some of these keys were recovered at %s, and may have lost writes from before then: %s",
			showTime(state.Recovered()), remedy(use))
	case command.BeforeFoundLoss:
		return api.Errorf(api.Code_NOT_COVERED, "a backup found at %s that the cluster had lost writes, and an earlier time does not say whether its reader saw them: %s",
			showTime(state.LossFound), remedy(use))
	case command.WhileEmpty:
		return api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: this cluster was empty until it became a standby at %s, and may have been read so. "+
			"Name the time of its first load, %d, or %s", showTime(ts), showTime(standby.EmptyUntil), standby.CompletedEarly[0], remedy(use))
	case command.LeftWithPrimary:
		return api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: this cluster took over as of %s, and lacks what its primary wrote from then until %s. "+
			"If that was nothing, as in a planned switch, name the time of the takeover; otherwise %s",
			showTime(ts), showTime(standby.Complete), showTime(standby.OwnFrom), remedy(use))
	case command.Unmirrored, command.BeforeWidening:
		return api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: the backup that this cluster followed did not have all of these keys then: %s",
			showTime(ts), remedy(use))
	default:
		return nil
	}
}
