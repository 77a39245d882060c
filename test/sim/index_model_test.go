package sim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// The model writes rows in every way beside indexes that come and go, while the simulator's faults run. Whenever a lookup
// answers, it must equal a scan of the same time that is filtered and sorted here, with no code of the index's.

var (
	byDepot = waybill.Index{Name: "by-depot", Prefix: []byte("s/"), Fields: []string{"depot", "load.kg"}}
	// byWeight is dropped and created over and over. Its prefix begins and ends among the other's ranges.
	byWeight = waybill.Index{Name: "by-weight", Prefix: []byte("s/1"), Fields: []string{"load.kg"}}
	byPlate  = waybill.Index{Name: "by-plate", Prefix: []byte("u/"), Fields: []string{"plate"}}
	byToken  = waybill.Index{Name: "by-token", Prefix: []byte("t/"), Fields: []string{"token"}}

	depots  = []any{"Oslo", "Osl", "", 7.0, -2.5, true}
	weights = []any{-10.0, 0.0, 2.0, 9.5, 10.0, "heavy"}
)

// search is a lookup that the model can also answer by itself.
type search struct {
	index          waybill.Index
	equals         []any
	atLeast, below any
	limit          int
	reverse        bool
}

func (q search) run(lookup func(waybill.Query, ...waybill.ScanOption) iter.Seq2[waybill.Row, error]) ([]string, error) {
	query, opts := waybill.Where(q.index.Name, q.equals...), []waybill.ScanOption{waybill.Limit(q.limit)}
	if q.atLeast != nil {
		query = query.AtLeast(q.atLeast)
	}
	if q.below != nil {
		query = query.Below(q.below)
	}
	if q.reverse {
		opts = append(opts, waybill.Reverse())
	}
	rows, err := allRows(lookup(query, opts...))
	return showRows(rows), err
}

func allRows(found iter.Seq2[waybill.Row, error]) (rows []waybill.Row, _ error) {
	for row, err := range found {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func showRows(rows []waybill.Row) (shown []string) {
	for _, row := range rows {
		shown = append(shown, fmt.Sprintf("%s=%s", row.Key, row.Value))
	}
	return shown
}

// fieldsOf returns nil for a row that is not in an index.
func fieldsOf(x waybill.Index, value []byte) (fields []any) {
	var row struct {
		Depot, Plate, Token any
		Load                struct{ Kg any }
	}
	if json.Unmarshal(value, &row) != nil {
		return nil
	}
	for _, name := range x.Fields {
		field := map[string]any{"depot": row.Depot, "load.kg": row.Load.Kg, "plate": row.Plate, "token": row.Token}[name]
		if rankOf(field) < 0 {
			return nil
		}
		fields = append(fields, field)
	}
	return fields
}

func rankOf(value any) int {
	return slices.Index([]string{"bool", "float64", "string"}, fmt.Sprintf("%T", value))
}

func compareFields(a, b any) int {
	if x, isNumber := a.(float64); isNumber && rankOf(a) == rankOf(b) {
		return cmp.Compare(x, b.(float64))
	}
	return cmp.Or(rankOf(a)-rankOf(b), cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)))
}

// filter answers the search from all rows of its index's prefix.
func (q search) filter(rows []waybill.Row) []string {
	n := len(q.equals)
	rows = slices.DeleteFunc(slices.Clone(rows), func(row waybill.Row) bool {
		fields := fieldsOf(q.index, row.Value)
		return fields == nil || slices.CompareFunc(fields[:n], q.equals, compareFields) != 0 ||
			q.atLeast != nil && compareFields(fields[n], q.atLeast) < 0 || q.below != nil && compareFields(fields[n], q.below) >= 0
	})
	slices.SortFunc(rows, func(a, b waybill.Row) int {
		return cmp.Or(slices.CompareFunc(fieldsOf(q.index, a.Value), fieldsOf(q.index, b.Value), compareFields), bytes.Compare(a.Key, b.Key))
	})
	if q.reverse {
		slices.Reverse(rows)
	}
	if q.limit > 0 {
		rows = rows[:min(len(rows), q.limit)]
	}
	return showRows(rows)
}

func prefixOf(x waybill.Index) waybill.Span { return waybill.Prefix(string(x.Prefix)) }

type indexModel struct {
	stage
	mu sync.Mutex
	// done counts the steps that have succeeded, by kind.
	done map[string]int
}

// actor is one goroutine of the model.
type actor struct {
	*indexModel
	dice
	db *waybill.DB
	// own is a key that nobody else writes.
	own []byte
}

func (m *indexModel) count(kind string, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.done[kind]++
	}
	for _, bug := range []api.Code{api.Code_INTERNAL, api.Code_INVALID, api.Code_PERMISSION_DENIED, api.Code_DAMAGED} {
		if api.HasCode(err, bug) {
			m.t.Errorf("%s: %v", kind, err)
		}
	}
}

func (a actor) key() []byte {
	key := fmt.Sprintf("s/%d%d", a.IntN(3), a.IntN(20))
	a.lastKey.Store(&key)
	return []byte(key)
}

func (a actor) value() []byte {
	if a.oneIn(10) {
		return []byte(oneOf(a.dice, "no JSON", "12", `{"depot":"Oslo"}`, `{"depot":null,"load":{"kg":2}}`, `{"depot":["Oslo"],"load":{"kg":2e0}}`))
	}
	value, _ := json.Marshal(map[string]any{"depot": oneOf(a.dice, depots...), "load": map[string]any{"kg": oneOf(a.dice, weights...)}, "n": a.IntN(1e6)})
	return value
}

func (a actor) search() search {
	q := search{index: oneOf(a.dice, byDepot, byWeight), limit: oneOf(a.dice, 0, 0, 1, 4), reverse: a.oneIn(2)}
	next := weights
	if q.index.Name == byDepot.Name && a.oneIn(4) {
		next = depots
	} else if q.index.Name == byDepot.Name {
		q.equals = []any{oneOf(a.dice, depots...)}
	}
	if a.oneIn(3) {
		q.atLeast = oneOf(a.dice, next...)
	}
	if a.oneIn(3) {
		q.below = oneOf(a.dice, next...)
	}
	return q
}

func (a actor) write(ctx context.Context) {
	var err error
	switch a.IntN(5) {
	case 0:
		_, err = a.db.Delete(ctx, a.key())
	case 1:
		_, err = a.db.Exec(ctx, waybill.NewTxn().WithID(fmt.Sprint(a.Uint64())).Put(a.key(), a.value()).Put(a.key(), a.value()).Add([]byte("s/count"), 1))
	case 2:
		from, to := a.key(), a.key()
		_, err = a.db.Update(ctx, func(tx *waybill.Tx) error {
			value, err := tx.GetForUpdate(from)
			if errors.Is(err, waybill.ErrNotFound) {
				value, err = a.value(), nil
			}
			return cmp.Or(err, tx.Put(to, value), tx.Put(from, a.value()))
		})
	default:
		_, err = a.db.Put(ctx, a.key(), a.value())
	}
	a.count("write", err)
}

func (a actor) changeInBulk(ctx context.Context) {
	some := waybill.Prefix(fmt.Sprint("s/", a.IntN(3)))
	switch a.IntN(6) {
	case 0:
		_, err := a.db.Purge(ctx, some, waybill.PurgeOptions{})
		a.count("purge", err)
	case 1:
		now, err := a.db.Now(ctx)
		pace.Sleep(ctx, time.Second)
		if err == nil {
			_, err = a.db.Revert(oneOf(a.dice, ctx, source.Force(ctx)), some, now)
		}
		a.count("revert", err)
	default:
		rows := map[string][]byte{}
		for range 30 {
			rows[string(a.key())] = a.value()
		}
		opts := waybill.ImportOptions{OnExisting: oneOf(a.dice, waybill.ReplaceExisting, waybill.SkipExisting), Hold: a.oneIn(2)}
		result, err := a.db.ImportRows(ctx, inKeyOrder(rows), opts)
		if err == nil && opts.Hold {
			pace.Sleep(ctx, between(a.dice, time.Millisecond, time.Second))
			if a.oneIn(2) {
				a.count("abort", a.db.AbortImport(ctx, result.Job))
				return
			}
			_, err = a.db.CommitImport(ctx, result.Job)
		}
		a.count("import", err)
	}
}

func inKeyOrder(rows map[string][]byte) iter.Seq2[waybill.Row, error] {
	return func(yield func(waybill.Row, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if !yield(waybill.Row{Key: []byte(key), Value: rows[key]}, nil) {
				return
			}
		}
	}
}

func (a actor) redefine(ctx context.Context) {
	_, err := a.db.CreateIndex(ctx, byWeight, waybill.IndexOptions{})
	a.count("create", err)
	pace.Sleep(ctx, between(a.dice, 500*time.Millisecond, 3*time.Second))
	_, err = a.db.DropIndex(ctx, byWeight.Name, waybill.IndexOptions{})
	a.count("drop", err)
}

// reshapeEntries splits, merges or moves a range of entries, as the simulator's operator does those of rows.
func (a actor) reshapeEntries(ctx context.Context) {
	db := oneOf(a.dice, a.machines...).node.Load().KV()
	if db == nil {
		return
	}
	var key []byte
	for row, err := range db.Scan(ctx, keys.Entries, kv.ScanOptions{Limit: between(a.dice, 1, 300)}) {
		if err != nil {
			return
		}
		key = row.Key
	}
	d, err := describe(ctx, db.Router(), key)
	switch {
	case err != nil:
	case a.oneIn(3):
		err = db.Router().Split(ctx, key, false)
	case a.oneIn(2):
		_, err = db.Router().Do(ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: oneOf(a.dice, d.Replicas...).Store, Automatic: true}})
	default:
		err = merge(ctx, db.Router(), d)
	}
	if err == nil {
		a.count("reshape", nil)
	}
}

func (a actor) compare(kind string, q search, found []string, rows []waybill.Row) {
	if want := q.filter(rows); !slices.Equal(want, found) {
		a.t.Errorf("%s: %+v\nfound %q\nwant  %q", kind, q, found, want)
	}
}

func (a actor) lookUpPast(ctx context.Context) {
	q := a.search()
	at, err := a.db.Now(ctx)
	if err != nil {
		return
	}
	past := a.db.AsOf(at - waybill.Timestamp(oneOf(a.dice, 0, between(a.dice, time.Millisecond, 3*time.Second))))
	found, err := q.run(func(q waybill.Query, opts ...waybill.ScanOption) iter.Seq2[waybill.Row, error] {
		return past.Lookup(ctx, q, opts...)
	})
	var rows []waybill.Row
	if err == nil {
		if rows, err = allRows(past.Scan(ctx, prefixOf(q.index))); err == nil {
			a.compare("a lookup of the past", q, found, rows)
		}
	}
	a.count("lookup of the past", err)
}

// lookUpInTxn also has the lookup see the transaction's own writes. It compares before the commit, since even a run that
// will conflict must see one state.
func (a actor) lookUpInTxn(ctx context.Context) {
	q, tx := a.search(), a.db.Begin(ctx)
	defer tx.Rollback()
	if a.oneIn(2) {
		_, _ = tx.Get(a.key())
		pace.Sleep(ctx, between(a.dice, time.Millisecond, 100*time.Millisecond))
	}
	for range a.IntN(3) {
		_, _ = tx.Put(a.key(), a.value()), tx.Delete(a.key())
	}
	found, err := q.run(tx.Lookup)
	var rows []waybill.Row
	if err == nil {
		if rows, err = allRows(tx.Scan(prefixOf(q.index))); err == nil {
			a.compare("a lookup in a transaction", q, found, rows)
		}
	}
	a.count("lookup in a transaction", err)
}

func (a actor) lookUpInView(ctx context.Context) {
	q := a.search()
	_, err := a.db.View(ctx, func(tx *waybill.Tx) error {
		found, err := q.run(tx.Lookup)
		if err != nil {
			return err
		}
		rows, err := allRows(tx.Scan(prefixOf(q.index)))
		if err == nil {
			a.compare("a lookup in a view", q, found, rows)
		}
		return err
	})
	a.count("lookup in a view", err)
}

// commitOnLookup commits with no other read. What it found must still have been so just before its commit.
func (a actor) commitOnLookup(ctx context.Context) {
	q, tx := a.search(), a.db.Begin(ctx)
	defer tx.Rollback()
	found, err := q.run(tx.Lookup)
	pace.Sleep(ctx, oneOf(a.dice, time.Millisecond, between(a.dice, time.Millisecond, 500*time.Millisecond)))
	var at waybill.Timestamp
	if err = cmp.Or(err, tx.Put(append([]byte("log/"), a.own...), nil)); err == nil {
		at, err = tx.Commit()
	}
	var rows []waybill.Row
	if err == nil {
		if rows, err = allRows(a.db.AsOf(at).Scan(ctx, prefixOf(q.index))); err == nil {
			a.compare("a lookup at its transaction's commit", q, found, rows)
		}
	}
	a.count("commit on a lookup", err)
}

// claimPlate follows the manual's recipe for a unique field.
func (a actor) claimPlate(ctx context.Context) {
	key, plate := fmt.Appendf(nil, "u/%d", a.IntN(12)), fmt.Sprint("P", a.IntN(6))
	at, err := a.db.Update(ctx, func(tx *waybill.Tx) error {
		for row, err := range tx.Lookup(waybill.Where(byPlate.Name, plate), waybill.Limit(1)) {
			return cmp.Or(err, tx.Delete(row.Key))
		}
		return tx.Put(key, fmt.Appendf(nil, `{"plate":%q}`, plate))
	})
	a.count("claim", err)
	if rows, failure := allRows(a.db.AsOf(at).Scan(ctx, prefixOf(byPlate))); err == nil && failure == nil {
		if with := (search{index: byPlate, equals: []any{plate}}).filter(rows); len(with) > 1 {
			a.t.Errorf("two rows have one plate: %q", with)
		}
	}
}

// readOwnWrites has one client write, and another look for that at once (P5).
func (a actor) readOwnWrites(ctx context.Context) {
	token, reader := fmt.Sprint(a.Uint64()), oneOf(a.dice, a.clients...)
	requireFound := func(want int) bool {
		rows, err := allRows(reader.Lookup(ctx, waybill.Where(byToken.Name, token)))
		a.count("lookup of the present", err)
		if err == nil && len(rows) != want {
			a.t.Errorf("a lookup of the present finds %q, and not %d rows", showRows(rows), want)
		}
		return err == nil
	}
	key := fmt.Appendf(nil, "t/%s/%s", a.own, token)
	if _, err := a.db.Put(ctx, key, fmt.Appendf(nil, `{"token":%q}`, token)); err == nil && requireFound(1) {
		if _, err := a.db.Delete(ctx, key); err == nil {
			requireFound(0)
		}
	}
}

func (m *indexModel) run(d dice, beside func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var actors sync.WaitGroup
	start := func(n int, gap time.Duration, step func(actor, context.Context)) {
		for range n {
			a := actor{m, d.fork(), oneOf(d, m.clients...), fmt.Append(nil, d.Uint64())}
			actors.Go(func() {
				for pace.Sleep(ctx, between(a.dice, time.Millisecond, gap)) {
					limited, cancel := context.WithTimeout(context.Background(), 8*time.Second)
					step(a, limited)
					cancel()
				}
			})
		}
	}
	start(4, 150*time.Millisecond, actor.write)
	start(2, time.Second, actor.changeInBulk)
	start(1, 100*time.Millisecond, actor.redefine)
	start(1, time.Second, actor.reshapeEntries)
	start(2, 100*time.Millisecond, actor.lookUpPast)
	start(1, 100*time.Millisecond, actor.lookUpInTxn)
	start(1, 200*time.Millisecond, actor.lookUpInView)
	start(2, 100*time.Millisecond, actor.commitOnLookup)
	start(3, 200*time.Millisecond, actor.claimPlate)
	start(1, 100*time.Millisecond, actor.readOwnWrites)
	beside()
	cancel()
	actors.Wait()
}

// abortHeld ends the imports that callers have left behind, for which an index would wait. It fails if any job was unfinished.
func (s stage) abortHeld() error {
	jobs, err := s.db.Jobs(s.within(patience))
	for _, j := range jobs {
		if j.State == waybill.JobHeld {
			_ = s.db.AbortImport(s.within(patience), j.ID)
		}
		if j.State == waybill.JobHeld || j.State == waybill.JobRunning {
			err = fmt.Errorf("%+v is unfinished", j)
		}
	}
	return err
}

// N1 to N4.
func TestEveryLookupEqualsAFilteredScanUnderFaults(t *testing.T) {
	d := newDice(*stageSeed)
	onPreparedStage(t, oneOf(d, 3, 5), func(s stage) { s.limits = tinyLimits(d.fork()) }, func(s stage) {
		m := &indexModel{stage: s, done: map[string]int{}}
		require.NoError(t, s.db.Split(s.within(patience), []byte("s/05"), []byte("s/13"), []byte("s/2"), []byte("u/5")))
		for _, x := range []waybill.Index{byPlate, byToken} {
			s.createIndex(x)
		}
		m.run(d.fork(), func() {
			time.Sleep(2 * time.Second)
			filled := aside(func() error {
				return await(func() error {
					_, err := s.db.CreateIndex(s.within(patience), byDepot, waybill.IndexOptions{Detach: true})
					if errors.Is(err, waybill.ErrAlreadyExists) {
						return nil
					}
					return err
				})
			})
			s.injectFaults(d.fork())
			require.NoError(t, filled())
			require.NoError(t, s.awaitHealth())
			_ = m.abortHeld()
			time.Sleep(3 * time.Second)
		})
		require.NoError(t, s.awaitHealth())
		require.NoError(t, await(m.abortHeld))
		for _, x := range []waybill.Index{byDepot, byPlate, byToken} {
			s.requireExact(x)
		}
		t.Logf("%v; entries swept in %d commits", m.done, probe.Count("index_entry_swept"))
		for _, kind := range []string{"write", "create", "claim", "lookup of the past", "lookup in a transaction", "commit on a lookup", "lookup of the present"} {
			require.NotZero(t, m.done[kind], "the model has never had a %s", kind)
		}
	})
}
