package export

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

const unitRows, units = 1000, 7

// numbered is a Reader of unitRows for any span.
func numbered(_ context.Context, _ *wire.ParquetJob, s span.Span) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		for i := range unitRows {
			if !yield(rows.Entry{Key: fmt.Appendf(keys.User(s.Start), "/%04d", i), Value: []byte("value"), Timestamp: 1}, nil) {
				return
			}
		}
	}
}

func smallFiles(context.Context) (*wire.ParquetPlan, error) {
	plan := &wire.ParquetPlan{Job: &wire.ParquetJob{Spec: &api.ExportSpec{}, Until: 1, FileBytes: 20_000}}
	for i := range uint32(units) {
		plan.Units = append(plan.Units, &wire.ParquetUnit{Number: i, Spans: []*chainpb.Span{{Start: fmt.Append(nil, i)}}})
	}
	return plan, nil
}

func contents(t *testing.T, store Store) map[string]string {
	files := map[string]string{}
	for object, err := range store.List(t.Context(), "") {
		require.NoError(t, err)
		data, err := store.Get(t.Context(), object.Name)
		require.NoError(t, err)
		files[object.Name] = string(data)
	}
	return files
}

func TestPartsThatRunAtOnceWriteWhatOneProgramWould(t *testing.T) {
	alone, shared := directory(t.TempDir()), directory(t.TempDir())
	want, err := (&Export{To: alone, ID: "x", Plan: smallFiles}).RunHere(t.Context(), numbered)
	require.NoError(t, err)
	require.EqualValues(t, units*unitRows, want.Rows)
	require.EqualValues(t, units*3, want.Files)

	const parts = units + 2
	var running sync.WaitGroup
	results, failures := make([]*api.ExportResult, parts), make([]error, parts)
	for i := range uint32(parts) {
		running.Go(func() {
			results[i], failures[i] = (&Export{To: shared, ID: "x", Plan: smallFiles, Part: rows.Part{Index: i + 1, Of: parts}}).RunHere(t.Context(), numbered)
		})
	}
	running.Wait()
	for i, result := range results {
		require.NoError(t, failures[i])
		if result.PartsLeft == 0 {
			require.Equal(t, want.Fingerprint, result.Fingerprint)
		}
	}
	require.Equal(t, contents(t, alone), contents(t, shared))
}

func TestNoManifestIsWrittenBesideAStrayFileOrWithoutOneOfItsOwn(t *testing.T) {
	for message, harm := range map[string]func(Store) error{
		"is no file of this export": func(s Store) error { return s.Put(t.Context(), fileName("earlier", 0, 0), []byte("late")) },
		"has gone":                  func(s Store) error { return s.Delete(t.Context(), fileName("x", 0, 1)) },
	} {
		store := directory(t.TempDir())
		e := &Export{To: store, ID: "x", Plan: smallFiles, Report: func(done, total int) {
			if done == total {
				require.NoError(t, harm(store))
			}
		}}
		_, err := e.RunHere(t.Context(), numbered)
		require.ErrorContains(t, err, message)
		require.NotContains(t, contents(t, store), ManifestName)
	}
}
