package holder

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// outcomes reads what a range has stored of how transactions ended. Its methods return nil for what can still commit.
type outcomes struct {
	core  *core
	state *command.State
	asker *asker
	brief bool
}

func (o outcomes) ofTxn(id *wire.TxnID) (*command.Outcome, error) {
	outcome, err := o.asStored(id)
	return o.core.asMarked(outcome), err
}

func (o outcomes) asStored(id *wire.TxnID) (*command.Outcome, error) {
	if o.asker != nil {
		return o.ofEitherAnchor(id)
	}
	if isOwn(id) {
		return o.ofOwnID(id)
	}
	outcome, err := o.read(command.OutcomeRecord(id))
	// The horizon is raised before outcomes are dropped, so it is read after them.
	if outcome == nil && err == nil && id.Born != 0 && id.Born < o.core.env.Horizon.Load() {
		return nil, errTooOld
	}
	return o.state.AfterRecoveries(outcome), err
}

// ofOwnID looks in the ID's row, and then in the record that the first release kept for it. A restore of all
// keys ends every outcome that it does not bring back, though its job deletes their rows only afterwards (X6).
func (o outcomes) ofOwnID(id *wire.TxnID) (*command.Outcome, error) {
	row, err := o.core.env.Engine.Reads(o.brief).Get(id.Anchor, hlc.Max, o.state.Committed)
	switch {
	case err != nil:
		return nil, err
	case row.Timestamp == 0 || row.Deleted || row.Timestamp < o.state.Replaced(id.Anchor):
		// No backup has such a record, so a restore leaves those that are not later than its time.
		outcome, err := o.read(command.OutcomeRecord(id))
		if outcome != nil && o.state.Undone(id.Anchor, outcome.Timestamp) {
			return nil, err
		}
		return o.state.AfterRecoveries(outcome), err
	}
	outcome := &command.Outcome{}
	return outcome, outcome.UnmarshalVT(row.Value)
}

// ofCall is ofTxn for the call that began at a time, if one is given. It may have been barred alone.
func (o outcomes) ofCall(id *wire.TxnID, began hlc.Timestamp) (*command.Outcome, error) {
	outcome, err := o.ofTxn(id)
	switch {
	case outcome != nil || err != nil || began == 0:
		return outcome, err
	case began < o.state.Horizon:
		return nil, errTooOld
	}
	return o.read(command.CallRecord(id, began))
}

// ofAttempt takes a forgotten attempt for barred. It has no prepared part left but late copies, which are right to abort.
func (o outcomes) ofAttempt(id *wire.TxnID, attempt *wire.Attempt) (*command.Outcome, error) {
	outcome, err := o.read(command.AttemptRecord(id, attempt))
	if outcome == nil && err == nil && attempt.Born < o.state.Horizon {
		return &command.Outcome{Refusal: errBarred}, nil
	}
	return outcome, err
}

func (o outcomes) read(name *command.Record) (*command.Outcome, error) {
	value, err := o.core.readRecord(o.brief, name)
	if value == nil || err != nil {
		return nil, err
	}
	outcome := &command.Outcome{}
	return outcome, outcome.UnmarshalVT(value)
}
