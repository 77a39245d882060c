package command

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// ReceiptKind returns the kind for the receipts of commits at a time. It is a dated kind that lasts as long as their outcomes do.
func ReceiptKind(committed hlc.Timestamp) uint32 {
	return DatedKind(hlc.Add(committed, wire.OwnIDTime))
}

// Receipt returns the record that is stored with a part's writes under an own ID. Its value is the ID's anchor. Only a recovery
// reads it, to find the commits whose outcomes were lost while writes of theirs survived (X7).
func Receipt(p *Part, committed hlc.Timestamp) *Record {
	return &Record{Kind: ReceiptKind(committed), Key: p.Key, Id: recordID(committed, p.Attempt.Nonce), Value: p.Id.Anchor}
}

// Doubted returns the outcome with which a recovery refuses the repeats of a commit that may not be whole. It holds for
// every state from since on, though it is written only later (X7).
func Doubted(since, recovery hlc.Timestamp, digest []byte) []byte {
	refusal := api.Errorf(api.Code_TOO_OLD, "this ID had committed by %s, but a recovery may have lost its results or some of its writes: "+
		"check the keys' history, and write what is missing under a new ID", hlc.Format(since))
	refusal.Windows = []*api.Window{{Start: recovery}}
	return Encode(&Outcome{Timestamp: since, Digest: digest, Refusal: refusal})
}

var errBare = api.Errorf(api.Code_TOO_OLD, "this ID was used in a backup of which only some keys came here: check the keys' history")

// Bare returns an outcome's row as a refusal of its ID, for a cluster that may have only some of its writes (X6).
func Bare(row []byte) ([]byte, error) {
	var outcome Outcome
	err := outcome.UnmarshalVT(row)
	return Encode(&Outcome{Timestamp: outcome.Timestamp, Refusal: errBare}), err
}

// IsDoubted reports whether an outcome's row comes from [Doubted] or [Bare], and holds for the state at a time.
func IsDoubted(row []byte, at hlc.Timestamp) bool {
	var outcome Outcome
	return outcome.UnmarshalVT(row) == nil && outcome.Refusal.GetCode() == api.Code_TOO_OLD && outcome.Timestamp <= at
}
