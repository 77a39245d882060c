package archive

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
)

var wholeState = pack.Limits{Layout: pack.Layout{Sheets: true, StateBytes: 4 << 10}}

// B7. Such a sheet passes no row's own guard, so it has the same one as a whole.
func TestSheetIsOfferedOnlyOnceAllItsVersionsHaveAppeared(t *testing.T) {
	imported := put("b", 5, "imported")
	imported.Import = 9
	for _, c := range []struct {
		name    string
		ledger  chain.Statuses
		asOf    hlc.Timestamp
		offered bool
		rows    int
	}{
		{"committed", chain.NewStatuses(map[uint64]hlc.Timestamp{9: 5}), 10, true, 3},
		{"aborted", chain.NewStatuses(map[uint64]hlc.Timestamp{9: 0}), 10, false, 2},
		{"committed later", chain.NewStatuses(map[uint64]hlc.Timestamp{9: 11}), 10, false, 2},
		{"a later write", chain.NewStatuses(map[uint64]hlc.Timestamp{9: 5}), 6, false, 2},
		{"unlisted", nil, 10, false, -1},
	} {
		store := blobtest.NewMemory().Store()
		m := draft(t, store, wholeState, 10, put("a", 1, "x"), imported, put("c", 7, "y"))
		plan := &chainpb.Plan{AsOf: c.asOf, Spans: m.Scope, Ledger: c.ledger, Layers: []*chainpb.Layer{{Spans: m.Scope, Root: m.Root}}}
		offered, count := false, 0
		for _, err := range StateInSheets(t.Context(), store, plan, func(s *sheet.Sheet) bool {
			offered, count = true, count+int(s.Sum.Rows)
			return true
		}) {
			count++
			if err != nil {
				require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
				count = -1
			}
		}
		require.Equal(t, c.offered, offered, c.name)
		require.Equal(t, c.rows, count, c.name)
	}
}

// B15. A restore trusts a sheet's fingerprint.
func TestVerifyChecksTheFingerprintOfEachSheet(t *testing.T) {
	store, e := blobtest.NewMemory().Store(), put("a", 1, "x")
	m, w := draft(t, store, wholeState, 10), pack.NewWriter(store, "data/wrong-", wholeState)
	require.NoError(t, w.AddPacked(t.Context(), &e, nil, fingerprint.Sum{Rows: 1, Low: 1}))
	var err error
	m.Root, err = w.EndRun(t.Context())
	require.NoError(t, err)
	m.Bytes, err = w.Close(t.Context())
	require.NoError(t, err)
	publish(t, store, m)
	_, err = Verify(t.Context(), store)
	require.ErrorContains(t, err, "differ from their fingerprint")
}

func TestIncrementsUseZstdOnlyWhereItPays(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	codecs := func(value func() string) map[sheet.Codec]bool {
		versions := make([]rows.Entry, 5000)
		for i := range versions {
			versions[i] = put(fmt.Sprintf("shipment/%08d", 7*i), 1<<60+random.Uint64N(1<<40), value())
		}
		store, used := blobtest.NewMemory().Store(), map[sheet.Codec]bool{}
		m := draft(t, store, pack.Limits{Layout: pack.Layout{Sheets: true}}, 1<<61, versions...)
		for ref, err := range pack.Walk(t.Context(), store, m.Root, chainpb.Set(m.Scope)) {
			require.NoError(t, err)
			object, err := store.Get(t.Context(), ref.Object)
			require.NoError(t, err)
			var s sheet.Sheet
			_, err = s.Cut(object[ref.Offset:])
			require.NoError(t, err)
			used[s.Live.Codec] = true
		}
		return used
	}
	noise := func() string {
		value := make([]byte, 100)
		_, _ = source.Read(value)
		return string(value)
	}
	require.Equal(t, map[sheet.Codec]bool{sheet.Plain: true}, codecs(noise))
	require.Equal(t, map[sheet.Codec]bool{sheet.Snappy: true}, codecs(func() string { return strings.Repeat(noise(), 2) }))
	require.Equal(t, map[sheet.Codec]bool{sheet.Zstd: true}, codecs(func() string {
		return fmt.Sprintf(`{"status":"in transit","weight":%d,"scan":"%x"}`, random.IntN(1e6), random.Uint64())
	}))
}

// B7.
func TestSheetIsNotOfferedIfALaterLinkHasAnyKeyFromItsFirstToItsLast(t *testing.T) {
	for key, offers := range map[string]int{"a": 1, "b": 0, "c": 0, "d": 0, "e": 1} {
		store := blobtest.NewMemory().Store()
		publish(t, store, draft(t, store, wholeState, 10, put("b", 1, "x"), put("d", 1, "x")))
		publish(t, store, draft(t, store, pack.Limits{}, 20, del(key, 15)))
		catalog, err := Load(t.Context(), store)
		require.NoError(t, err)
		plan, err := catalog.Plan(20, nil)
		require.NoError(t, err)
		for _, err := range StateInSheets(t.Context(), store, plan, func(*sheet.Sheet) bool { offers--; return true }) {
			require.NoError(t, err)
		}
		require.Zero(t, offers, key)
	}
}
