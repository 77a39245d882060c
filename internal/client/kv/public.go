package kv

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

var errUnpairedReads = api.Errorf(api.Code_INVALID, "give a read timestamp and the keys or spans read at it together, or neither")

// PublicRow returns a row as users see it.
func PublicRow(row *wire.Row) *api.KeyValue {
	if row.Deleted {
		return &api.KeyValue{Key: keys.Bare(row.Key), Absent: true}
	}
	return &api.KeyValue{Key: keys.Bare(row.Key), Value: row.Value, Timestamp: row.Timestamp}
}

// taggedTxn checks a user's transaction and returns it as ranges take it.
func taggedTxn(req *api.TxnRequest) (txn *wire.Txn, err error) {
	txn = &wire.Txn{ReadTimestamp: req.ReadTimestamp}
	if txn.Writes, err = taggedWrites(req.Writes); err != nil {
		return nil, err
	}
	if named := len(req.ReadKeys)+len(req.ReadSpans)+len(req.ReadLookups) > 0; named != (req.ReadTimestamp != 0) {
		return nil, errUnpairedReads
	}
	if txn.Reads, err = taggedReads(req.ReadKeys, req.ReadSpans); err != nil {
		return nil, err
	}
	if req.LockOwner != nil {
		if err := checkOwner(req.LockOwner); err != nil {
			return nil, err
		}
	}
	for _, c := range req.Conditions {
		key := keys.User(c.Key)
		if err := checkRow(key, c.Value); err != nil {
			return nil, err
		}
		if c.Absent && len(c.Value) > 0 {
			return nil, api.Errorf(api.Code_INVALID, "the condition on key %.64q asks both for a value and for none", c.Key)
		}
		txn.Conditions = append(txn.Conditions, &wire.Condition{Key: key, Value: c.Value, Absent: c.Absent})
	}
	for _, bare := range req.Gets {
		key := keys.User(bare)
		if err := checkKey(key); err != nil {
			return nil, err
		}
		txn.Gets = append(txn.Gets, key)
	}
	return txn, nil
}

func taggedWrite(w *api.TxnRequest_Write) (*wire.Write, error) {
	tagged := &wire.Write{Key: keys.User(w.Key)}
	switch w.Kind {
	case api.TxnRequest_Write_PUT:
		tagged.Value = w.Value
	case api.TxnRequest_Write_DELETE:
		tagged.Kind = wire.Write_DELETE
	case api.TxnRequest_Write_ADD:
		tagged.Kind, tagged.Delta = wire.Write_ADD, w.Delta
	default:
		return nil, api.Errorf(api.Code_INVALID, "the write to key %.64q is of unknown kind %d", w.Key, w.Kind)
	}
	if len(tagged.Value) != len(w.Value) || tagged.Delta != w.Delta {
		return nil, api.Errorf(api.Code_INVALID, "the write to key %.64q is of the kind %s; only a PUT takes a value, and only an ADD a delta", w.Key, w.Kind)
	}
	return tagged, nil
}

// Apply makes a user's write.
func (tx *Tx) Apply(w *api.TxnRequest_Write) error {
	tagged, err := taggedWrite(w)
	switch {
	case err != nil:
		return err
	case tagged.Kind == wire.Write_ADD:
		return tx.Add(tagged.Key, tagged.Delta)
	}
	return tx.write(tagged)
}

func taggedWrites(writes []*api.TxnRequest_Write) ([]*wire.Write, error) {
	var set writeSet
	for _, w := range writes {
		tagged, err := taggedWrite(w)
		if err != nil {
			return nil, err
		}
		if i := set.find(tagged.Key); i >= 0 && (tagged.Kind == wire.Write_ADD || set.list[i].Kind == wire.Write_ADD) {
			return nil, api.Errorf(api.Code_INVALID, "an add must be the transaction's only write to key %.64q", w.Key)
		}
		if err := set.set(tagged); err != nil {
			return nil, err
		}
	}
	return set.list, nil
}

func taggedReads(readKeys [][]byte, readSpans []*api.KeySpan) ([]*wire.Span, error) {
	var read snapshot
	for _, bare := range readKeys {
		key := keys.User(bare)
		if err := checkKey(key); err != nil {
			return nil, err
		}
		read.reads = append(read.reads, &wire.Span{Start: key})
	}
	for _, bare := range readSpans {
		s := keys.UserSpan(bare.From, bare.To)
		if err := checkSpan(s); err != nil {
			return nil, err
		}
		if !s.Empty() {
			read.reads = append(read.reads, wire.NewSpan(s))
		}
	}
	return read.compactReads(), nil
}
