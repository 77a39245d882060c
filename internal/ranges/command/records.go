package command

import (
	"encoding/binary"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Encode returns a message's bytes. The generated encoders have no way to fail.
func Encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// The kinds of records.
const (
	// NamedKind names the Outcome under a caller's own ID. The first release stored it so; now it is the anchor's row.
	NamedKind uint32 = iota
	// PartKind holds each prepared Part.
	PartKind
	// AttemptKind holds the Outcome of each attempt across ranges. It stays until all parts are resolved.
	AttemptKind
	// FirstDatedKind and those above it hold the Outcome of each transaction with a generated ID, one kind
	// for the IDs born in each DatePeriod. A store drops a whole kind at once, with no work for each record.
	// They also hold each [Receipt]. It must not exceed mvcc.StrictKinds.
	FirstDatedKind uint32 = 16
)

// DatePeriod is the length of time that one dated kind covers.
const DatePeriod = 10 * time.Minute

// DatedKind returns the kind for the outcomes of transactions born at a timestamp.
func DatedKind(born hlc.Timestamp) uint32 {
	return FirstDatedKind + uint32(born/hlc.Timestamp(DatePeriod))
}

// OutcomeRecord names the record that holds a transaction's outcome.
func OutcomeRecord(id *wire.TxnID) *Record {
	kind := NamedKind
	if id.Born != 0 {
		kind = DatedKind(id.Born)
	}
	return &Record{Kind: kind, Key: id.Anchor, Id: recordID(id.Born, id.Nonce)}
}

// AttemptRecord names the record that holds the outcome of one attempt of a transaction.
func AttemptRecord(id *wire.TxnID, a *wire.Attempt) *Record {
	return &Record{Kind: AttemptKind, Key: id.Anchor, Id: recordID(a.Born, a.Nonce)}
}

// CallRecord names the record that bars the copies of one call under a caller's own ID. No attempt has its nonce.
func CallRecord(id *wire.TxnID, began hlc.Timestamp) *Record {
	return AttemptRecord(id, &wire.Attempt{Born: began})
}

// PartRecord names the record that holds a prepared part.
func PartRecord(p *Part) *Record {
	return &Record{Kind: PartKind, Key: p.Key, Id: recordID(p.Attempt.Born, p.Attempt.Nonce)}
}

// With gives the record an outcome as its value, and returns it.
func (r *Record) With(outcome *Outcome) *Record {
	r.Value = Encode(outcome)
	return r
}

// ParseRecordID returns when a record's transaction or attempt was born, and its nonce.
func ParseRecordID(id []byte) (born hlc.Timestamp, nonce uint64) {
	return binary.BigEndian.Uint64(id), binary.BigEndian.Uint64(id[8:])
}

func recordID(born, nonce uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), born), nonce)
}
