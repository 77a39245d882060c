package waybill

import (
	"context"
	"encoding"
	"encoding/json"
	"errors"
	"iter"
	"math"
	"reflect"
	"slices"
	"unicode/utf8"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/indexing"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Query says which rows of an index a lookup finds. [Where] makes one.
//
// A value is a string, a number or a bool, or whatever encoding/json turns into one of those, such as a [json.Number].
// False sorts before true, those before numbers, and those before strings, which go by their bytes.
// A float64 from 2^53 on stands for several whole numbers, as does a float32 from 2^24 on, so those give [ErrInvalid].
type Query struct {
	index          string
	equals         []any
	atLeast, below []any // Each has one value or none.
}

// Where finds the rows whose first fields in an index equal some values. With none, it finds all the index's rows.
func Where(index string, equals ...any) Query { return Query{index: index, equals: equals} }

// AtLeast keeps the rows whose next field is at least a value.
func (q Query) AtLeast(value any) Query {
	q.atLeast = []any{value}
	return q
}

// Below keeps the rows whose next field is below a value.
func (q Query) Below(value any) Query {
	q.below = []any{value}
	return q
}

// Lookup streams the rows that a query finds in one snapshot, in the order of the index's fields and then of their keys. An error is the
// last thing it yields. That is [ErrRefused] while the index is being filled. A certificate with prefixes finds only its own rows.
func (db *DB) Lookup(ctx context.Context, q Query, opts ...ScanOption) iter.Seq2[Row, error] {
	return db.AsOf(0).Lookup(ctx, q, opts...)
}

// Lookup is [DB.Lookup] as of the snapshot. It fails with [ErrNotCovered] if the index was not whole then.
func (s Snapshot) Lookup(ctx context.Context, q Query, opts ...ScanOption) iter.Seq2[Row, error] {
	if traced(ctx) {
		return s.tracedLookup(ctx, q, slices.Clone(opts))
	}
	if s.ofPresent {
		ctx = kv.WithPresentTime(ctx)
	}
	return scannedRows(q.run(opts, func(query *wire.IndexQuery) iter.Seq2[*wire.Row, error] {
		query.Timestamp, query.Run = uint64(s.at), uint64(s.pin.Run())
		return s.db.kv.Lookup(ctx, query)
	}), opts)
}

// Lookup is [DB.Lookup] with the writes that the transaction made before the loop began. A row that enters or leaves the part of the
// result that the loop has passed, or changes there, causes a conflict. So "look up, and put if there is none" keeps a field unique.
// The caller's certificate must reach all keys of the index.
func (tx *Tx) Lookup(q Query, opts ...ScanOption) iter.Seq2[Row, error] {
	return scannedRows(tx.inner().ReadEach(q.run(opts, tx.inner().Lookup)), opts)
}

// run has lookup find the query's rows, unless the query is not valid.
func (q Query) run(opts []ScanOption, lookup func(*wire.IndexQuery) iter.Seq2[*wire.Row, error]) iter.Seq2[*wire.Row, error] {
	o := scanOptions(0, opts)
	query := &wire.IndexQuery{Index: q.index, Reverse: o.Reverse, Limit: uint32(min(o.Limit, math.MaxInt32))}
	var err error
	if o.Limit < 0 {
		err = api.Errorf(api.Code_INVALID, "a lookup's limit of %d is negative", o.Limit)
	}
	encode := func(value any) []byte {
		encoded, failure := fieldJSON(value)
		if failure != nil {
			err = api.Errorf(api.Code_INVALID, "cannot look up %v: %v", value, failure)
		}
		return encoded
	}
	for _, value := range q.equals {
		query.Equals = append(query.Equals, encode(value))
	}
	for _, value := range q.atLeast {
		query.AtLeast = encode(value)
	}
	for _, value := range q.below {
		query.Below = encode(value)
	}
	if err != nil {
		return func(yield func(*wire.Row, error) bool) { yield(nil, err) }
	}
	return lookup(query)
}

// fieldJSON fails where JSON would name another value than the caller has.
func fieldJSON(value any) ([]byte, error) {
	switch value := value.(type) {
	case string:
		return []byte(indexing.Quote(value)), nil
	case []byte: // As keys and values are, and not in base64.
		return []byte(indexing.Quote(string(value))), nil
	case json.Marshaler, encoding.TextMarshaler:
		return json.Marshal(value)
	}
	switch v := reflect.Indirect(reflect.ValueOf(value)); {
	case v.Kind() == reflect.Float64 && math.Abs(v.Float()) >= 1<<53, v.Kind() == reflect.Float32 && math.Abs(v.Float()) >= 1<<24:
		return nil, errors.New("a float of that size stands for several whole numbers, so use an integer or a json.Number")
	case v.Kind() == reflect.String && !utf8.ValidString(v.String()):
		return []byte(indexing.Quote(v.String())), nil
	}
	return json.Marshal(value)
}
