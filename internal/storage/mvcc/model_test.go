package mvcc

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// tester is what *testing.T and *rapid.T have in common.
type tester interface {
	require.TestingT
	Cleanup(func())
}

var everything = span.Span{Start: []byte{0}, End: []byte{0xff, 0xff}}

func between(start, end string) span.Span { return span.Span{Start: []byte(start), End: []byte(end)} }

func openOn(t tester, fs vfs.FS, bulkBytes int) *Engine {
	e, err := Open(Options{FS: fs, Dir: "store", CacheBytes: 1 << 20, MemTableBytes: 1 << 20, BulkBytes: bulkBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	return e
}

func open(t tester) *Engine { return openOn(t, vfs.NewMem(), 0) }

func commit(t tester, e *Engine, write func(*Batch)) {
	b := e.NewBatch()
	defer b.Close()
	write(b)
	require.NoError(t, b.Commit())
}

// version is a comparable form of an entry or row.
type version struct {
	Key, Value string
	Timestamp  hlc.Timestamp
	Import     uint64
	Deleted    bool
}

func fromEntry(e rows.Entry) version {
	return version{string(e.Key), string(e.Value), e.Timestamp, e.Import, e.Deleted}
}

func fromRows(list []*wire.Row) (versions []version) {
	for _, r := range list {
		versions = append(versions, version{Key: string(r.Key), Value: string(r.Value), Timestamp: r.Timestamp, Deleted: r.Deleted})
	}
	return versions
}

func blockOf(keys ...string) (block []byte) {
	for _, key := range keys {
		block = rows.Append(block, rows.Entry{Key: []byte(key), Value: []byte("imported " + key)})
	}
	return block
}

// scanAll follows a scan's pages to the end, or to the first that is uncertain.
func scanAll(t tester, e *Engine, s span.Span, o ScanOptions) (all []version, uncertain hlc.Timestamp) {
	for {
		page, err := e.Scan(s, o)
		require.NoError(t, err)
		require.True(t, o.Limit == 0 || len(page.Rows) <= o.Limit, "too many rows")
		all = append(all, fromRows(page.Rows)...)
		if page.Resume == nil {
			return all, page.Uncertain
		}
		require.True(t, s.Contains(page.Resume) && string(page.Resume) != string(s.Start), "the scan must advance")
		if o.Reverse {
			s.End = page.Resume
		} else {
			s.Start = page.Resume
		}
	}
}

// exportAll follows an export's pages to the end.
func exportAll(t tester, e *Engine, s span.Span, o ExportOptions) (all []version, pages int) {
	for {
		page, err := e.Export(s, o)
		require.NoError(t, err)
		for entry, err := range rows.All(page.Block) {
			require.NoError(t, err)
			all = append(all, fromEntry(entry))
		}
		pages++
		if page.Resume == nil {
			return all, pages
		}
		advanced := string(page.Resume) != string(s.Start) || page.ResumeBelow-1 < o.Below-1
		require.True(t, advanced && s.Contains(page.Resume), "the export must advance")
		s.Start, o.Below = page.Resume, page.ResumeBelow
	}
}

// model is the engine's versions in the plainest form: each key's, newest first.
type model struct {
	versions  map[string][]version
	committed map[uint64]hlc.Timestamp
}

func newModel() *model {
	return &model{versions: map[string][]version{}, committed: map[uint64]hlc.Timestamp{}}
}

func (m *model) outcome(id uint64) hlc.Timestamp { return m.committed[id] }

// add stores a version, which may lie below others.
func (m *model) add(v version) {
	m.versions[v.Key] = append(m.versions[v.Key], v)
	slices.SortFunc(m.versions[v.Key], func(a, b version) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
}

func (m *model) hides(v version) bool {
	return v.Import != 0 && (v.Deleted || m.committed[v.Import] == 0)
}

func (m *model) keys(s span.Span) []string {
	keys := slices.SortedFunc(maps.Keys(m.versions), strings.Compare)
	return slices.DeleteFunc(keys, func(key string) bool { return !s.Contains([]byte(key)) })
}

func (m *model) history(key string, at hlc.Timestamp) (seen []version) {
	for _, v := range m.versions[key] {
		if v.Import != 0 {
			v.Timestamp = m.committed[v.Import]
		}
		if !m.hides(v) && v.Timestamp <= at {
			seen = append(seen, v)
		}
	}
	slices.SortFunc(seen, func(a, b version) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
	return seen
}

func (m *model) get(key string, at hlc.Timestamp) version {
	return append(m.history(key, at), version{Key: key, Deleted: true})[0]
}

func (m *model) scan(s span.Span, at hlc.Timestamp) (live []version) {
	for _, key := range m.keys(s) {
		if v := m.get(key, at); !v.Deleted {
			live = append(live, v)
		}
	}
	return untagged(live)
}

func untagged(versions []version) []version {
	for i := range versions {
		versions[i].Import = 0
	}
	return versions
}

func (m *model) changed(s span.Span, from, to hlc.Timestamp) bool {
	return slices.ContainsFunc(m.keys(s), func(key string) bool {
		return slices.ContainsFunc(m.history(key, to), func(v version) bool { return v.Timestamp > from })
	})
}

func (m *model) export(s span.Span, o ExportOptions) (all []version) {
	for _, key := range m.keys(s) {
		for _, v := range m.history(key, o.End) {
			if v.Timestamp > o.Start {
				all = append(all, v)
			}
		}
		if base := m.get(key, o.Start); o.Introduce && !base.Deleted {
			all = append(all, base)
		}
	}
	return all
}

func (m *model) clear(s span.Span, id uint64) {
	for _, key := range m.keys(s) {
		m.versions[key] = slices.DeleteFunc(m.versions[key], func(v version) bool { return v.Import == id && m.hides(v) })
	}
}

// collect drops the version that shows at the threshold if it is a deletion, and all that showed before it.
func (m *model) collect(s span.Span, threshold hlc.Timestamp) {
	for _, key := range m.keys(s) {
		seen := m.get(key, threshold)
		m.versions[key] = slices.DeleteFunc(m.versions[key], func(v version) bool {
			appeared := cmp.Or(m.committed[v.Import], v.Timestamp)
			return !m.hides(v) && (appeared < seen.Timestamp || appeared == seen.Timestamp && seen.Deleted)
		})
	}
}

// contest returns the import's row of a key and the version that shows there, if it has such a row.
func (m *model) contest(key string, id uint64) (row, shown version, found bool) {
	for _, v := range slices.Backward(m.versions[key]) {
		if v.Import == id {
			row, found = v, true
		} else if !m.hides(v) {
			shown = v
		}
	}
	return row, shown, found
}
