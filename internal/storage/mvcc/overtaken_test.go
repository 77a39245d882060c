package mvcc

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/test/bubble"
)

const laterImport, laterAt = 10, 8

// ingestWhileMerging puts a hidden table over a committed import's rows, whose run is merged during one of the ingest's reads
// of the disk. It reports false if the ingest has fewer reads.
func ingestWhileMerging(t *testing.T, prefix []byte, read int64, table func(*Engine, ...rows.Entry) ([]byte, error)) (met bool) {
	key := func(rest string) []byte { return fmt.Appendf(nil, "%s%s", prefix, rest) }
	var e *Engine
	var readsLeft atomic.Int64
	e = openOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && readsLeft.Add(-1) == 0 {
			go func() { assert.NoError(t, e.db.Compact()) }()
			time.Sleep(time.Second)
		}
		return nil
	})), 0)
	commit(t, e, func(b *Batch) {
		b.Put(key("a"), 1, []byte("live"))
		b.Put(key("z"), 1, []byte("live"))
	})
	require.NoError(t, e.db.Compact())
	holdSeparately(t, e, blockOf(string(key("m1")), string(key("m2")), string(key("m3"))))
	e.releaseCommitted(committedAt6)
	before, _ := scanAll(t, e, span.Prefix(prefix), ScanOptions{At: hlc.Max, Outcomes: committedAt6})
	require.Len(t, before, 5)
	content, err := table(e, rows.Entry{Key: key("m0"), Value: []byte("hidden")}, rows.Entry{Key: key("m9"), Value: []byte("hidden")})
	require.NoError(t, err)

	synctest.Wait()
	readsLeft.Store(read)
	require.NoError(t, e.IngestTable(content, "", span.Prefix(key("m"))))
	met = readsLeft.Swap(0) <= 0
	synctest.Wait()
	after, _ := scanAll(t, e, span.Prefix(prefix), ScanOptions{At: hlc.Max, Outcomes: committedAt6})
	require.Equal(t, before, after, "with the merge at read %d", read)
	return met
}

func TestNoKindOfTableErasesAnImportThatIsMergedMeanwhile(t *testing.T) {
	ofRows := func(e *Engine, all ...rows.Entry) ([]byte, error) {
		return e.Table(rows.Append(rows.Append(nil, all[0]), all[1]), laterAt, laterImport)
	}
	ofSheets := func(e *Engine, all ...rows.Entry) ([]byte, error) {
		return e.TableOfSheets(nil, appendSheet(nil, sheet.Snappy, all...), keys.Users, laterAt, laterImport)
	}
	for name, c := range map[string]struct {
		prefix []byte
		table  func(*Engine, ...rows.Entry) ([]byte, error)
	}{
		"an import's rows":   {keys.User([]byte("shipment/")), ofRows},
		"an index's entries": {keys.AppendIndex(nil, []byte("shipment/"), 1), ofRows},
		"a restore's sheets": {keys.User([]byte("shipment/")), ofSheets},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				read := int64(1)
				for ingestWhileMerging(t, c.prefix, read, c.table) {
					read++
				}
				require.Greater(t, read, int64(1))
			})
		})
	}
}
