package command

import (
	"encoding/binary"

	"github.com/tallowmere/waybill/api/wire"
)

// Encode returns a message's bytes. The generated encoders have no way to fail.
func Encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// OutcomeRecord names the record that holds a transaction's outcome.
func OutcomeRecord(id *wire.TxnID) *Record {
	return &Record{Kind: Record_OUTCOME, Key: id.Anchor, Id: recordID(id.Born, id.Nonce)}
}

// BarRecord names the record that refuses one attempt of a transaction.
func BarRecord(id *wire.TxnID, a *wire.Attempt) *Record {
	return &Record{Kind: Record_BAR, Key: id.Anchor, Id: recordID(a.Born, a.Nonce)}
}

// PartRecord names the record that holds a prepared part.
func PartRecord(p *Part) *Record {
	return &Record{Kind: Record_PART, Key: p.Key, Id: recordID(p.Attempt.Born, p.Attempt.Nonce)}
}

func recordID(born, nonce uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), born), nonce)
}
