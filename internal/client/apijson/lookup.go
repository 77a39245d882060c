package apijson

import (
	"encoding/json"
	"io"

	"github.com/tallowmere/waybill/api"
)

// ReadLookup reads {"index", "equals", "at_least", "below", "as_of", "stamp", "limit", "reverse", "after", "for_txn", "pending"}.
// It asks admit for room before it decodes all the writes.
func ReadLookup(r io.Reader, admit func(rows int) error) (*api.LookupRequest, error) {
	size := func(req *api.LookupRequest) (rows, bytes int) {
		rows, bytes = txnSize(&api.TxnRequest{Writes: req.Pending})
		return rows + len(req.Equals), bytes
	}
	req, err := readAdmitted(r, []string{"equals", "pending"}, readLookupPiece, size, admit)
	if err == nil && req.Index == "" {
		return nil, invalid(`the field "index" is missing`)
	}
	return req, err
}

func readLookupPiece(r io.Reader) (*api.LookupRequest, error) {
	var in struct {
		Index   string            `json:"index"`
		Equals  []json.RawMessage `json:"equals"`
		AtLeast json.RawMessage   `json:"at_least"`
		Below   json.RawMessage   `json:"below"`
		AsOf    *string           `json:"as_of"`
		Stamp   string            `json:"stamp"`
		Limit   uint32            `json:"limit"`
		Reverse bool              `json:"reverse"`
		After   string            `json:"after"`
		ForTxn  bool              `json:"for_txn"`
		Pending []write           `json:"pending"`
	}
	p := parser{decode(r, &in)}
	req := &api.LookupRequest{
		Index: in.Index, AtLeast: string(in.AtLeast), Below: string(in.Below), AsOf: p.time(in.AsOf), Stamp: in.Stamp,
		Limit: in.Limit, Reverse: in.Reverse, After: in.After, ForTxn: in.ForTxn,
	}
	for _, value := range in.Equals {
		req.Equals = append(req.Equals, string(value))
	}
	for _, w := range in.Pending {
		req.Pending = append(req.Pending, p.write(w))
	}
	return req, p.err
}

// LookedUp is the answer to a lookup.
func LookedUp(resp *api.LookupResponse) Object {
	rows := make([]Object, len(resp.Rows))
	for i, row := range resp.Rows {
		rows[i] = Found(row)
	}
	object := Object{}.With("rows", rows).Time("read_timestamp", resp.ReadTimestamp).Stamp(resp.Stamp)
	if resp.Next != "" {
		object = object.With("next", resp.Next)
	}
	if resp.Read != "" {
		object = object.With("read", resp.Read)
	}
	return object
}
