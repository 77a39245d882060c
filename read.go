package waybill

import (
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/slab"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
)

// Row is one version of a key.
type Row struct {
	Key, Value []byte
	// Timestamp is when the version was committed. It is zero for a transaction's own write.
	Timestamp Timestamp
	// Deleted marks a deletion in a history, and an absent key among those asked for by name.
	Deleted bool
	// Import is, in a history or a change feed, the import or restore that wrote the version. It is zero for a transaction.
	Import JobID
	// Author is, in a history or a change feed, the name in the certificate that wrote the version. It is empty if there was none.
	Author string
}

// Fingerprint is a checksum of keys and values alone, so equal data has equal fingerprints in any
// cluster or backup.
type Fingerprint struct {
	Rows uint64 `json:"rows"`
	Sum  string `json:"fingerprint"`
}

// ScanOption shapes a scan.
type ScanOption struct {
	limit             int
	reverse, keysOnly bool
}

// Limit ends a scan after n rows. Zero means no limit.
func Limit(n int) ScanOption { return ScanOption{limit: n} }

// Reverse scans from the span's end to its start.
func Reverse() ScanOption { return ScanOption{reverse: true} }

// KeysOnly leaves out the rows' values. Outside a transaction, the nodes do not send them.
func KeysOnly() ScanOption { return ScanOption{keysOnly: true} }

// scannedRows returns a scan's rows as its options ask for them.
func scannedRows(found iter.Seq2[*wire.Row, error], opts []ScanOption) iter.Seq2[Row, error] {
	if !slices.Contains(opts, KeysOnly()) {
		return userRows(found)
	}
	return func(yield func(Row, error) bool) {
		userRows(found)(func(row Row, err error) bool { return yield(Row{Key: row.Key, Timestamp: row.Timestamp}, err) })
	}
}

func scanOptions(at Timestamp, opts []ScanOption) kv.ScanOptions {
	o := kv.ScanOptions{At: uint64(at)}
	for _, opt := range opts {
		o.Reverse = o.Reverse || opt.reverse
		if opt.limit != 0 {
			o.Limit = opt.limit
		}
	}
	return o
}

// Snapshot reads the database as of one timestamp, commits at that timestamp included. If the
// cluster does not cover it, reads fail with [ErrNotCovered]. They fail with [ErrConflict] once all nodes have been down
// since its first read, or since [DB.Now] gave its timestamp, because their disks may have been put back.
type Snapshot struct {
	db *DB
	at Timestamp
	// ofPresent says that the caller did not name at, but asked for the present.
	ofPresent bool
	// pin is nil if at is zero.
	pin *route.Pin
}

// AsOf returns the database as of a timestamp. With zero, each call on the result reads the present.
func (db *DB) AsOf(at Timestamp) Snapshot {
	if at == 0 {
		return Snapshot{db: db}
	}
	id, _ := db.given.find(at)
	return Snapshot{db: db, at: at, pin: route.NewPin(id)}
}

// Unproven returns a snapshot at the same timestamp that does not go on from this one, nor from the call that gave the timestamp.
// It shows what the cluster has now for that time, which after a stop of all nodes may differ from what was read before.
func (s Snapshot) Unproven() Snapshot {
	if s.at != 0 {
		s.pin, s.ofPresent = route.NewPin(0), false
	}
	return s
}

func (s Snapshot) pinned(ctx context.Context) context.Context {
	if s.pin == nil {
		return ctx
	}
	if s.ofPresent {
		ctx = kv.WithPresentTime(ctx)
	}
	return route.WithPin(ctx, s.pin)
}

// getPast is GetRow for a snapshot that has a timestamp.
func (s Snapshot) getPast(ctx context.Context, key []byte) (Row, error) {
	if traced(ctx) {
		return inSpan(ctx, "get", func(ctx context.Context) (Row, error) { return s.getPast(ctx, key) })
	}
	if err := s.db.router.AdmitGet(ctx); err != nil {
		return Row{}, err
	}
	tagged := keys.User(key)
	var found wire.Found
	_, err := s.db.router.InOneRun(s.pinned(ctx), func(ctx context.Context) (err error) {
		found, err = s.db.kv.Find(ctx, tagged, uint64(s.at))
		return err
	})
	switch {
	case err != nil:
		return Row{}, err
	case found.Deleted:
		return Row{}, kv.NotFound(tagged)
	}
	return Row{Key: keys.Bare(tagged), Value: found.Value, Timestamp: Timestamp(found.Timestamp)}, nil
}

// Get returns a key's value, or [ErrNotFound].
func (db *DB) Get(ctx context.Context, key []byte) ([]byte, error) {
	if traced(ctx) {
		return db.tracedGet(ctx, key)
	}
	get, err := db.newGet(ctx, key)
	if err != nil {
		return nil, err
	}
	get.Await(ctx)
	value, _, err := finishGet(ctx, get)
	return value, err
}

// GetRow is like Get, but also tells when the value was written.
func (db *DB) GetRow(ctx context.Context, key []byte) (Row, error) {
	if traced(ctx) {
		return inSpan(ctx, "get", func(ctx context.Context) (Row, error) { return db.GetRow(ctx, key) })
	}
	get, err := db.newGet(ctx, key)
	if err != nil {
		return Row{}, err
	}
	get.Await(ctx)
	row := Row{Key: keys.Bare(get.Key())}
	if row.Value, row.Timestamp, err = finishGet(ctx, get); err != nil {
		return Row{}, err
	}
	return row, nil
}

// GetMany reads keys in parallel from one snapshot. It returns a row for each, in the same order.
func (db *DB) GetMany(ctx context.Context, keys [][]byte) ([]Row, error) {
	return db.AsOf(0).GetMany(ctx, keys)
}

// Scan streams a span's rows from one snapshot, in key order. An error is the last thing it yields.
func (db *DB) Scan(ctx context.Context, s Span, opts ...ScanOption) iter.Seq2[Row, error] {
	return db.AsOf(0).Scan(ctx, s, opts...)
}

// History streams a key's kept versions, deletions included, newest first.
func (db *DB) History(ctx context.Context, key []byte) iter.Seq2[Row, error] {
	return db.AsOf(0).History(ctx, key)
}

// Count returns how many rows a span has in one snapshot. The nodes count them, all at once.
func (db *DB) Count(ctx context.Context, s Span) (uint64, error) { return db.AsOf(0).Count(ctx, s) }

// Fingerprint checksums a span's rows in one snapshot.
func (db *DB) Fingerprint(ctx context.Context, s Span) (Fingerprint, error) {
	return db.AsOf(0).Fingerprint(ctx, s)
}

// Get is [DB.Get] as of the snapshot.
func (s Snapshot) Get(ctx context.Context, key []byte) ([]byte, error) {
	row, err := s.GetRow(ctx, key)
	return row.Value, err
}

// GetRow is [DB.GetRow] as of the snapshot.
func (s Snapshot) GetRow(ctx context.Context, key []byte) (Row, error) {
	if s.at == 0 {
		return s.db.GetRow(ctx, key)
	}
	return s.getPast(ctx, key)
}

func (db *DB) newGet(ctx context.Context, key []byte) (route.PendingGet, error) {
	if err := db.router.AdmitGet(ctx); err != nil {
		return route.PendingGet{}, err
	}
	return db.kv.NewGet(keys.AppendUser(slab.Make(len(key)+1), key), 0)
}

func finishGet(ctx context.Context, get route.PendingGet) (value []byte, written Timestamp, err error) {
	key := get.Key()
	found, err := get.Finish(ctx)
	if err == nil && found.Deleted {
		return nil, 0, kv.NotFound(key)
	}
	return found.Value, Timestamp(found.Timestamp), err
}

// GetMany is [DB.GetMany] as of the snapshot.
func (s Snapshot) GetMany(ctx context.Context, wanted [][]byte) ([]Row, error) {
	if traced(ctx) {
		return inSpan(ctx, "get", func(ctx context.Context) ([]Row, error) { return s.GetMany(ctx, wanted) })
	}
	return userRowList(s.db.kv.GetMany(s.pinned(ctx), userKeys(wanted), uint64(s.at)))
}

func userKeys(bare [][]byte) [][]byte {
	tagged := make([][]byte, len(bare))
	for i, key := range bare {
		tagged[i] = keys.User(key)
	}
	return tagged
}

func userRowList(found []*wire.Row, err error) ([]Row, error) {
	if err != nil {
		return nil, err
	}
	rows := make([]Row, len(found))
	for i, row := range found {
		rows[i], _ = userRow(row, nil)
	}
	return rows, nil
}

// Scan is [DB.Scan] as of the snapshot.
func (s Snapshot) Scan(ctx context.Context, span Span, opts ...ScanOption) iter.Seq2[Row, error] {
	if traced(ctx) {
		return s.tracedScan(ctx, span, slices.Clone(opts))
	}
	o := scanOptions(s.at, opts)
	o.KeysOnly, o.OfPresent = slices.Contains(opts, KeysOnly()), s.ofPresent
	return scannedRows(s.db.kv.Scan(s.pinned(ctx), span.tagged(), o), opts)
}

// Count is [DB.Count] as of the snapshot.
func (s Snapshot) Count(ctx context.Context, span Span) (uint64, error) {
	if traced(ctx) {
		return inSpan(ctx, "count", func(ctx context.Context) (uint64, error) { return s.Count(ctx, span) })
	}
	return s.db.kv.Count(s.pinned(ctx), span.tagged(), uint64(s.at), hlc.Max)
}

// History is [DB.History] up to the snapshot.
func (s Snapshot) History(ctx context.Context, key []byte) iter.Seq2[Row, error] {
	if traced(ctx) {
		return s.tracedHistory(ctx, slices.Clone(key))
	}
	return userRows(s.db.kv.History(s.pinned(ctx), keys.User(key), uint64(s.at)))
}

// Fingerprint is [DB.Fingerprint] as of the snapshot.
func (s Snapshot) Fingerprint(ctx context.Context, span Span) (Fingerprint, error) {
	sum, err := s.db.kv.Fingerprint(s.pinned(ctx), span.tagged(), uint64(s.at))
	if err != nil {
		return Fingerprint{}, err
	}
	return Fingerprint{Rows: sum.Rows, Sum: sum.String()}, nil
}

func userRow(row *wire.Row, err error) (Row, error) {
	if err != nil {
		return Row{}, err
	}
	return Row{Key: keys.Bare(row.Key), Value: row.Value, Timestamp: Timestamp(row.Timestamp), Deleted: row.Deleted, Import: JobID(row.Import), Author: string(row.Author)}, nil
}

func userRows(rows iter.Seq2[*wire.Row, error]) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		rows(func(row *wire.Row, err error) bool { return yield(userRow(row, err)) })
	}
}
