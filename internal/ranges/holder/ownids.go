package holder

import (
	"errors"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// maxOutcomeBytes leaves a transaction's results room for their encoding, and fits a backup's block.
const maxOutcomeBytes = 2 * api.MaxTxnBytes

// isOwn reports whether the outcome of a transaction is the row at its anchor. Such a row is a version at the
// commit timestamp, so backups and restores carry it together with the transaction's writes (X6).
func isOwn(id *wire.TxnID) bool {
	return id.Born == 0 && id.Nonce == 0 && keys.Txns.Contains(id.Anchor)
}

// outcomeToRow turns the record of an own ID's outcome, if the command has one, into a write.
func outcomeToRow(id *wire.TxnID, cmd *command.Command) error {
	i := slices.IndexFunc(cmd.Records, func(r *command.Record) bool { return r.Kind == command.NamedKind })
	if i < 0 || !isOwn(id) {
		return nil
	}
	outcome := cmd.Records[i].Value
	if len(outcome) > maxOutcomeBytes {
		return api.Errorf(api.Code_INVALID, "the transaction's results take %d bytes under its ID, and the limit is 32 MiB", len(outcome))
	}
	cmd.Writes = append(slices.Clip(cmd.Writes), &command.Version{Key: id.Anchor, Value: outcome})
	cmd.Records = slices.Delete(cmd.Records, i, i+1)
	return nil
}

// awaitsOwnID reports whether a call must stop for a restore that may be bringing its ID's outcome back (I2), or for a recovery.
func (h *committer) awaitsOwnID(c *Call, id *wire.TxnID) bool {
	return isOwn(id) && (h.lacksMarks() || h.awaits(c, id.Anchor, nil, hlc.Max))
}

// ownIDsKnownFrom returns the time after which the range has every outcome under an own ID.
func ownIDsKnownFrom(state *command.State) hlc.Timestamp {
	return max(state.OutcomesFrom(), hlc.Add(state.Horizon, -wire.OwnIDTime))
}

// withKnown adds to a Settle's refusal the times for which the lack of a commit can be trusted (X7).
func (h *committer) withKnown(refusal error, id *wire.TxnID, now hlc.Timestamp) error {
	from := max(h.state.OutcomesFrom(), h.env.Horizon.Load(), h.state.Restored(id.Anchor))
	if id.Born == 0 {
		from = ownIDsKnownFrom(h.state)
		if h.state.Undecided(id.Anchor, nil, func(*command.Import) bool { return true }) != nil {
			from = now
		}
	}
	e := api.AsError(refusal).CloneVT()
	if len(e.Windows) > 0 { // A recovery has put this outcome in doubt.
		from = max(from, e.Windows[0].Start)
	}
	e.Windows = []*api.Window{{Start: from, End: now}}
	return e
}

// ownIDs says from when a backup of the range holds every outcome under an own ID, after recording what the request says is lost.
func (h *collector) ownIDs(c *Call) Wait {
	req := c.Request
	var r reading
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) verdict {
		if from := req.OwnIds.UnknownUntil; from > h.state.OutcomesFrom() {
			state := h.state.CloneVT()
			noteRestore(state, from)
			return h.change(&command.Command{State: state})
		}
		if f := req.OwnIds.Forfeit; f != nil {
			state := h.state.CloneVT()
			if state.Forfeits = command.JoinForfeits(state.Forfeits, []*wire.Forfeit{f.CloneVT()}); len(state.Forfeits) > len(h.state.Forfeits) {
				return h.change(&command.Command{State: state})
			}
		}
		r = h.begin(req, now)
		return verdict{}
	}); v.stops() {
		return c.conclude(v)
	}
	if after := req.OwnIds.ReceiptsAfter; after != 0 {
		return h.receipts(c, r, after)
	}
	from := ownIDsKnownFrom(r.state)
	err := h.env.Engine.Records(command.NamedKind, r.span, func(_, _, _ []byte) error { return errPageFull })
	if errors.Is(err, errPageFull) {
		from, err = r.at, nil // No export reads the first release's records, which last a day after an upgrade.
	}
	return h.finish(c, r, &wire.Response{Timestamp: from, Resume: resume(req, r.span, nil)}, err)
}
