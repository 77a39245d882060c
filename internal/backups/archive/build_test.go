package archive

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
)

func put(key string, at hlc.Timestamp, value string) rows.Entry {
	return rows.Entry{Key: keys.User([]byte(key)), Timestamp: at, Value: []byte(value)}
}

func del(key string, at hlc.Timestamp) rows.Entry {
	return rows.Entry{Key: keys.User([]byte(key)), Timestamp: at, Deleted: true}
}

// draft stores the objects of the next link, and returns its manifest.
func draft(t testing.TB, store blob.Store, limits pack.Limits, end hlc.Timestamp, entries ...rows.Entry) *chainpb.Manifest {
	catalog, err := Load(t.Context(), store)
	require.NoError(t, err)
	m, err := catalog.Draft("cluster", nil, false)
	require.NoError(t, err)
	m.End = end
	w := pack.NewWriter(store, fmt.Sprintf("data/%d-", end), limits)
	slices.SortFunc(entries, pack.Compare)
	for _, e := range entries {
		if err := w.Add(t.Context(), e); err != nil {
			t.Fatal(err)
		}
	}
	m.Root, err = w.EndRun(t.Context())
	require.NoError(t, err)
	m.Bytes, err = w.Close(t.Context())
	require.NoError(t, err)
	return m
}

func publish(t testing.TB, store blob.Store, m *chainpb.Manifest) {
	_, err := Publish(t.Context(), store, m)
	require.NoError(t, err)
}

// read returns the state at a time as "key=value" strings, or the failure that ended it.
func read(t testing.TB, store blob.Store, at hlc.Timestamp) ([]string, error) {
	catalog, err := Load(t.Context(), store)
	if err != nil {
		return nil, err
	}
	plan, err := catalog.Plan(at, nil)
	if err != nil {
		return nil, err
	}
	var state []string
	for e, err := range State(t.Context(), store, plan) {
		if err != nil {
			return nil, err
		}
		state = append(state, fmt.Sprintf("%s=%s", keys.Bare(e.Key), e.Value))
	}
	return state, nil
}
