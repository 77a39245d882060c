package directory

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A row's value is this version, then the descriptor.
const rowVersion = 1

// rowKey is where the range that ends at end is stored. A scan forwards from a key thus meets the
// range that holds it first.
func rowKey(end []byte) []byte { return slices.Concat(keys.Directory.Start, end) }

// rowsAfter is where the ranges that end after key are stored.
func rowsAfter(key []byte) span.Span {
	return span.Span{Start: span.Next(rowKey(key)), End: keys.Directory.End}
}

func encodeRow(d *wire.Descriptor) []byte {
	value := make([]byte, 1+d.SizeVT())
	value[0] = rowVersion
	_, _ = d.MarshalToSizedBufferVT(value) // cannot fail
	return value
}

func decodeRow(key, value []byte) (*wire.Descriptor, error) {
	if len(value) == 0 || value[0] != rowVersion {
		return nil, api.Errorf(api.Code_DAMAGED, "the directory's row %q has an unknown version; upgrade this node", key)
	}
	d := &wire.Descriptor{}
	if d.UnmarshalVT(value[1:]) != nil || d.Span().Empty() || !bytes.Equal(key, rowKey(d.End)) {
		return nil, api.Errorf(api.Code_DAMAGED, "the directory's row %q is malformed", key)
	}
	return d, nil
}

// scan reads the rows in a span until it has as many as the scan's limit, or until one ends at or
// after the key through, if that is given.
func (d *Directory) scan(ctx context.Context, rest span.Span, scan *wire.Scan, through []byte) (found []*wire.Descriptor, err error) {
	for !rest.Empty() {
		resp, err := d.router.Do(ctx, &wire.Request{Key: rest.Start, End: rest.End, Scan: scan})
		if err != nil {
			return nil, err
		}
		for _, row := range resp.Rows {
			desc, err := decodeRow(row.Key, row.Value)
			if err != nil {
				return nil, err
			}
			if found = append(found, desc); through != nil && bytes.Compare(desc.End, through) >= 0 {
				return found, nil
			}
		}
		switch {
		case len(resp.Resume) == 0 || through == nil && len(found) >= int(scan.Limit):
			return found, nil
		case scan.Reverse:
			rest.End = resp.Resume
		default:
			rest.Start = resp.Resume
		}
	}
	return found, nil
}

// transact commits a transaction on the system's keys.
func (d *Directory) transact(ctx context.Context, txn *wire.Txn) (*wire.Response, error) {
	id := &wire.TxnID{Anchor: txn.Writes[0].Key, Born: d.router.Time(), Nonce: rand.Uint64()}
	return d.router.Commit(ctx, &wire.Commit{Id: id, Txn: txn})
}
