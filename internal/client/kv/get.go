package kv

import (
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/route"
)

// readWindow bounds the reads that GetMany has in flight.
const readWindow = 512

var getManyReread = probe.New("get_many_read_again")

// Get returns a key's value as of at, or at present if that is zero. An absent key is NOT_FOUND.
func (db *DB) Get(ctx context.Context, key []byte, at hlc.Timestamp) (*wire.Row, error) {
	row, _, err := db.Read(ctx, key, at)
	if err != nil {
		return nil, err
	}
	return live(row)
}

// Read is like Get, but returns an absent key as a deleted row, and also the read's timestamp.
func (db *DB) Read(ctx context.Context, key []byte, at hlc.Timestamp) (*wire.Row, hlc.Timestamp, error) {
	if err := checkKey(key); err != nil {
		return nil, 0, err
	}
	found, err := db.router.Get(ctx, key, at)
	if err != nil {
		return nil, 0, err
	}
	return &wire.Row{Key: key, Value: found.Value, Timestamp: found.Timestamp, Deleted: found.Deleted}, found.ReadAt, nil
}

// ReadFor is Read on behalf of a caller that may read on as of its timestamp. For the present, that is also at or above
// every commit acknowledged in the key's range, so it waits for the range's prepared parts. It fails with
// [wire.WantsRoom] if the value is longer than room.
func (db *DB) ReadFor(ctx context.Context, key []byte, at hlc.Timestamp, room uint32) (*wire.Row, hlc.Timestamp, error) {
	return db.readFor(ctx, key, at, room, false)
}

// ReadAlone is ReadFor for a caller that does not go on from the timestamp, which may be an old one.
func (db *DB) ReadAlone(ctx context.Context, key []byte, at hlc.Timestamp, room uint32) (*wire.Row, hlc.Timestamp, error) {
	return db.readFor(ctx, key, at, room, true)
}

type presentTimeKey struct{}

// OfPresentHeader takes [WithPresentTime] to a node. It is no field, so that an older node serves such a read as it did before.
const OfPresentHeader = "waybill-of-present"

// WithPresentTime marks reads whose time is only the present at which their caller began to read, as in a transaction.
// They must not pass over the rows of a restore that was under way then (I10).
func WithPresentTime(ctx context.Context) context.Context {
	return context.WithValue(ctx, presentTimeKey{}, true)
}

func hasPresentTime(ctx context.Context) bool { return ctx.Value(presentTimeKey{}) != nil }

func (db *DB) readFor(ctx context.Context, key []byte, at hlc.Timestamp, room uint32, alone bool) (*wire.Row, hlc.Timestamp, error) {
	if err := checkKey(key); err != nil {
		return nil, 0, err
	}
	req := getRequest(key, at, 0)
	req.FreshRange, req.AnyTime, req.Get.Room = at == 0 && !alone, alone, room
	req.InTxn = at != 0 && hasPresentTime(ctx)
	req.Begun = at != 0 && db.crowded.has(key) // Its caller may have the lock for which the others wait.
	resp, err := db.router.Do(ctx, req)
	if err != nil {
		return nil, 0, err
	}
	return rowOf(key, resp), resp.Timestamp, nil
}

// Find is Read without a message to allocate.
func (db *DB) Find(ctx context.Context, key []byte, at hlc.Timestamp) (wire.Found, error) {
	if err := checkKey(key); err != nil {
		return wire.Found{}, err
	}
	if at != 0 && hasPresentTime(ctx) {
		row, _, err := db.ReadFor(ctx, key, at, 0)
		return wire.Found{Value: row.GetValue(), Timestamp: row.GetTimestamp(), Deleted: row.GetDeleted()}, err
	}
	return db.router.Get(ctx, key, at)
}

// NewGet begins a Find whose caller takes the steps itself, and so needs less stack.
func (db *DB) NewGet(key []byte, at hlc.Timestamp) (route.PendingGet, error) {
	if err := checkKey(key); err != nil {
		return route.PendingGet{}, err
	}
	return db.router.NewGet(key, at), nil
}

func getRequest(key []byte, at, uncertainUntil hlc.Timestamp) *wire.Request {
	both := &struct { // one allocation
		req wire.Request
		get wire.Get
	}{}
	both.get.Timestamp, both.get.UncertainUntil = at, uncertainUntil
	both.req.Key, both.req.Get = key, &both.get
	return &both.req
}

func rowOf(key []byte, resp *wire.Response) *wire.Row {
	if len(resp.Rows) == 0 {
		return &wire.Row{Key: key, Deleted: true}
	}
	resp.Rows[0].Key = key
	return resp.Rows[0]
}

func live(row *wire.Row) (*wire.Row, error) {
	if row.Deleted {
		return nil, NotFound(row.Key)
	}
	return row, nil
}

// NotFound returns the error for an absent key.
func NotFound(key []byte) error {
	return api.Errorf(api.Code_NOT_FOUND, "key %.256q not found", keys.Bare(key))
}

// GetMany reads keys in one snapshot, and returns a row for each: a deleted one if it is absent.
func (db *DB) GetMany(ctx context.Context, wanted [][]byte, at hlc.Timestamp) ([]*wire.Row, error) {
	for _, key := range wanted {
		if err := checkKey(key); err != nil {
			return nil, err
		}
	}
	var rows []*wire.Row
	_, err := db.router.InOneRun(ctx, func(ctx context.Context) (err error) {
		rows, err = db.getMany(ctx, wanted, at, true)
		return err
	})
	return rows, err
}

// getMany takes the anyTime of wire.Request.
func (db *DB) getMany(ctx context.Context, wanted [][]byte, at hlc.Timestamp, anyTime bool) ([]*wire.Row, error) {
	reads := getRequests(wanted, at, false, anyTime)
	for _, req := range reads {
		req.InTxn = at != 0 && hasPresentTime(ctx)
	}
	rows, responses, err := db.readRows(ctx, reads)
	if err != nil || at != 0 {
		return rows, err
	}

	// Each row holds from its own timestamp up to its read's. So at the newest row's timestamp, all
	// are right but those that were read below it. A key with no version is known to be absent only as far
	// back as its range's history goes, since its deletion may have been collected.
	for i, row := range rows {
		at = max(at, row.Timestamp, responses[i].Oldest)
	}
	var behind []int
	var again [][]byte
	for i := range rows {
		if responses[i].Timestamp < at {
			getManyReread.Hit()
			behind, again = append(behind, i), append(again, wanted[i])
		}
	}
	reread, err := db.readAll(ctx, again, at)
	// A follower reads an idle range at an old time. The newest row may be old too, and out of that range's history.
	if anyTime && api.HasCode(err, api.Code_NOT_COVERED) && slices.ContainsFunc(responses, (*wire.Response).GetHedged) {
		return db.getMany(ctx, wanted, 0, false)
	}
	for i, row := range reread {
		rows[behind[i]] = row
	}
	return rows, ifAhead(err, at)
}

// GetReverted is GetMany for a recovery that goes back to a time.
func (db *DB) GetReverted(ctx context.Context, wanted [][]byte, to hlc.Timestamp) ([]*wire.Row, error) {
	reads := make([]*wire.Request, len(wanted))
	for i, key := range wanted {
		reads[i] = getRequest(key, to, 0)
		reads[i].Get.Reverts = true
	}
	rows, _, err := db.readRows(ctx, reads)
	return rows, err
}

// readAll is Read for each of several keys, as part of work that has begun.
func (db *DB) readAll(ctx context.Context, wanted [][]byte, at hlc.Timestamp) ([]*wire.Row, error) {
	rows, _, err := db.readRows(ctx, getRequests(wanted, at, true, true))
	return rows, err
}

func getRequests(wanted [][]byte, at hlc.Timestamp, begun, anyTime bool) []*wire.Request {
	reads := make([]*wire.Request, len(wanted))
	for i, key := range wanted {
		reads[i] = getRequest(key, at, 0)
		reads[i].Begun, reads[i].AnyTime = begun, anyTime
	}
	return reads
}

func (db *DB) readRows(ctx context.Context, reads []*wire.Request) ([]*wire.Row, []*wire.Response, error) {
	responses, err := db.doReads(ctx, reads)
	if err != nil {
		return nil, nil, err
	}
	rows := make([]*wire.Row, len(reads))
	for i, resp := range responses {
		rows[i] = rowOf(reads[i].Key, resp)
	}
	return rows, responses, nil
}

// doReads is Router.Do for each of several reads. It returns all their responses, or none.
func (db *DB) doReads(ctx context.Context, reads []*wire.Request) ([]*wire.Response, error) {
	all := make([]*wire.Response, 0, len(reads))
	for window := range slices.Chunk(reads, readWindow) {
		responses := db.router.TryReads(ctx, window)
		var left []int
		for i, resp := range responses {
			if resp == nil {
				left = append(left, i)
			}
		}
		if err := inParallel(ctx, len(left), fanOut, func(ctx context.Context, i int) (err error) {
			responses[left[i]], err = db.router.Do(ctx, window[left[i]])
			return err
		}); err != nil {
			return nil, err
		}
		all = append(all, responses...)
	}
	return all, nil
}

// History yields a key's kept versions up to at, deletions included, newest first.
func (db *DB) History(ctx context.Context, key []byte, at hlc.Timestamp) iter.Seq2[*wire.Row, error] {
	return func(yield func(*wire.Row, error) bool) {
		for ctx, next := ctx, (&wire.History{Timestamp: at}); next != nil; {
			var resp *wire.Response
			var err error
			ctx, err = db.router.InOneRun(ctx, func(ctx context.Context) (err error) {
				resp, err = db.HistoryPage(ctx, key, next)
				return err
			})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, row := range resp.Rows {
				row.Key = slices.Clone(key) // The caller may change it.
				if !yield(row, nil) {
					return
				}
			}
			next = nil
			if resp.ResumeBelow != 0 {
				next = &wire.History{Timestamp: resp.Timestamp, Below: resp.ResumeBelow}
			}
		}
	}
}

// HistoryPage reads one page of a key's history. Its rows have no keys.
func (db *DB) HistoryPage(ctx context.Context, key []byte, page *wire.History) (*wire.Response, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	return db.page(ctx, &wire.Request{Key: key, History: page, Begun: page.Below != 0})
}

// CheckKey refuses a tagged key that no row can have.
func CheckKey(key []byte) error { return checkKey(key) }
