package apijson

import (
	"cmp"
	"encoding/json"
	"io"
	"reflect"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

type rowFields struct {
	keyFields
	Value       *string `json:"value"`
	ValueBase64 []byte  `json:"value_base64"`
}

type condition struct {
	rowFields
	Absent bool `json:"absent"`
}

type write struct {
	Put    *rowFields `json:"put"`
	Delete *keyFields `json:"delete"`
	Add    *struct {
		keyFields
		Delta json.Number `json:"delta"`
	} `json:"add"`
}

// read is a key, a span or a page of a lookup.
type read struct {
	keyFields
	spanFields
	Lookup *string `json:"lookup"`
}

// ReadTxn reads a one-shot transaction: {"id", "if", "then", "get", "read_timestamp", "stamp", "reads", "lock_owner"}.
// It stops reading at the first mistake, or once the transaction is too large.
func ReadTxn(r io.Reader) (*api.TxnRequest, error) {
	return ReadAdmittedTxn(r, func(int) error { return nil })
}

// ReadAdmittedTxn is ReadTxn, and asks admit for room before it decodes all the rows.
func ReadAdmittedTxn(r io.Reader, admit func(rows int) error) (*api.TxnRequest, error) {
	return readAdmitted(r, []string{"if", "then", "get", "reads"}, readTxnPiece, txnSize, admit)
}

// readAdmitted reads a request whose lists may be as long as a transaction's.
func readAdmitted[T proto.Message](
	r io.Reader, lists []string, readPiece func(io.Reader) (T, error), sizeOf func(T) (rows, bytes int), admit func(rows int) error,
) (last T, err error) {
	// Pieces are kept encoded, which is far smaller, since the rest may be long in coming, wait for room, or be refused.
	// Only the last is not, if it has few rows.
	const fewRows = 32
	earlier, size, rows := []byte(nil), 0, 0
	empty := func() T { return last.ProtoReflect().New().Interface().(T) }
	encode := func() (err error) {
		earlier, err = proto.MarshalOptions{}.MarshalAppend(earlier, last)
		last = empty()
		return err
	}
	last = empty()
	err = inPieces(r, lists, func(text io.Reader) (err error) {
		if err = encode(); err != nil {
			return err
		}
		if last, err = readPiece(text); err != nil {
			return err
		}
		moreRows, moreBytes := sizeOf(last)
		if rows, size = rows+moreRows, size+moreBytes; size > api.MaxTxnBytes {
			return invalid("the transaction is over the limit of %d bytes (16 MiB); split it, or use an import", api.MaxTxnBytes)
		}
		if moreRows > fewRows {
			err = encode()
		}
		return cmp.Or(err, api.CheckTxnRows(rows))
	})
	if err == nil {
		err = admit(rows)
	}
	if err != nil || len(earlier) == 0 {
		return last, err
	}
	req := empty()
	err = proto.Unmarshal(earlier, req)
	proto.Merge(req, last)
	return req, err
}

// txnSize counts rows, and the bytes of keys and values.
func txnSize(t *api.TxnRequest) (rows, n int) {
	for _, c := range t.Conditions {
		n += len(c.Key) + len(c.Value)
	}
	for _, w := range t.Writes {
		n += len(w.Key) + len(w.Value)
	}
	for _, key := range slices.Concat(t.Gets, t.ReadKeys) {
		n += len(key)
	}
	for _, s := range t.ReadSpans {
		n += len(s.From) + len(s.To)
	}
	for _, text := range t.ReadLookups {
		rows += wire.CountLookupRead(text)
	}
	return rows + len(t.Conditions) + len(t.Writes) + len(t.Gets) + len(t.ReadKeys) + len(t.ReadSpans), n
}

func readTxnPiece(r io.Reader) (*api.TxnRequest, error) {
	var in struct {
		ID            *string     `json:"id"`
		If            []condition `json:"if"`
		Then          []write     `json:"then"`
		Get           []keyFields `json:"get"`
		ReadTimestamp *string     `json:"read_timestamp"`
		Stamp         string      `json:"stamp"`
		Reads         []read      `json:"reads"`
		LockOwner     *lockOwner  `json:"lock_owner"`
	}
	p := parser{decode(r, &in)}
	req := &api.TxnRequest{ReadTimestamp: p.time(in.ReadTimestamp), Stamp: in.Stamp, LockOwner: p.lockOwner(in.LockOwner)}
	if in.ID != nil {
		if req.Id = *in.ID; req.Id == "" {
			p.fail(`"id" cannot be empty; leave it out to have one made`)
		}
	}
	for _, c := range in.If {
		req.Conditions = append(req.Conditions, p.condition(c))
	}
	for _, w := range in.Then {
		req.Writes = append(req.Writes, p.write(w))
	}
	req.Gets = p.keys(in.Get)
	req.ReadKeys, req.ReadSpans, req.ReadLookups = p.reads(in.Reads)
	return req, p.err
}

func (p *parser) keys(fields []keyFields) (keys [][]byte) {
	for _, key := range fields {
		keys = append(keys, p.key(key))
	}
	return keys
}

func (p *parser) reads(reads []read) (keys [][]byte, spans []*api.KeySpan, lookups []string) {
	for _, read := range reads {
		key, s := p.bytes("key", read.Key, read.KeyBase64), p.span(read.spanFields)
		switch {
		case read.Lookup != nil && key == nil && reflect.ValueOf(read.spanFields).IsZero():
			lookups = append(lookups, *read.Lookup)
		case read.Lookup != nil:
			p.fail(`a "lookup" is one of a transaction's "reads" by itself`)
		case key == nil:
			spans = append(spans, s)
		case s.From != nil || s.To != nil:
			p.fail(`each of "reads" is a key or a span, not both`)
		default:
			keys = append(keys, key)
		}
	}
	return keys, spans, lookups
}

func (p *parser) condition(c condition) *api.TxnRequest_Condition {
	key, value := p.key(c.keyFields), p.bytes("value", c.Value, c.ValueBase64)
	if c.Absent == (value != nil) {
		p.fail(`the condition on key %.64q needs either a "value" or "absent":true`, key)
	}
	return &api.TxnRequest_Condition{Key: key, Value: value, Absent: c.Absent}
}

func (p *parser) write(w write) *api.TxnRequest_Write {
	var found []*api.TxnRequest_Write
	if w.Put != nil {
		key, value := p.key(w.Put.keyFields), p.bytes("value", w.Put.Value, w.Put.ValueBase64)
		if value == nil {
			p.fail(`the put of key %.64q has no "value"`, key)
		}
		found = append(found, &api.TxnRequest_Write{Key: key, Value: value})
	}
	if w.Delete != nil {
		found = append(found, &api.TxnRequest_Write{Kind: api.TxnRequest_Write_DELETE, Key: p.key(*w.Delete)})
	}
	if w.Add != nil {
		key := p.key(w.Add.keyFields)
		delta, err := strconv.ParseInt(w.Add.Delta.String(), 10, 64)
		if err != nil {
			p.fail(`the add to key %.64q needs a "delta" that is a 64-bit integer`, key)
		}
		found = append(found, &api.TxnRequest_Write{Kind: api.TxnRequest_Write_ADD, Key: key, Delta: delta})
	}
	if len(found) != 1 {
		p.fail(`each of "then" needs exactly one of "put", "delete" and "add"`)
		return nil
	}
	return found[0]
}

// Found is the answer for a key that was asked for by name.
func Found(row *api.KeyValue) Object {
	if row.Absent {
		return Object{}.Bytes("key", row.Key).With("absent", true)
	}
	return Row(row.Key, row.Value).Time("timestamp", row.Timestamp)
}

// TxnResult is the answer to a transaction.
func TxnResult(resp *api.TxnResponse) Object {
	out := Object{}.With("id", resp.Id).Time("timestamp", resp.Timestamp).Stamp(resp.Stamp)
	var gets, counters []Object
	for _, row := range resp.Gets {
		gets = append(gets, Found(row))
	}
	for _, row := range resp.Counters {
		counters = append(counters, Row(row.Key, row.Value))
	}
	if gets != nil {
		out = out.With("gets", gets)
	}
	if counters != nil {
		out = out.With("counters", counters)
	}
	return out
}

// Outcome is a transaction's state, with its timestamp if it committed.
func Outcome(state string, committed uint64) Object {
	if committed == 0 {
		return Object{}.With("state", state)
	}
	return Object{}.With("state", state).Time("timestamp", committed)
}
