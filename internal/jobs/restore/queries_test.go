package restore_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// auditorsCopy opens a copy of the backup's files as they are now.
func (c *cluster) auditorsCopy() *waybill.Archive {
	dir := c.t.TempDir()
	for _, name := range c.objects("") {
		data, err := c.store(chainURL).Get(c.t.Context(), name)
		require.NoError(c.t, err)
		require.NoError(c.t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		require.NoError(c.t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	a, err := waybill.OpenArchive(c.t.Context(), "file://"+dir)
	require.NoError(c.t, err)
	return a
}

// answer is what a query gave, and the error that ended it.
type answer struct {
	got any
	err error
}

func answerOf[T any](got T, err error) answer { return answer{got, err} }

func listOf[T any](items iter.Seq2[T, error]) answer {
	var all []T
	for item, err := range items {
		if err != nil {
			return answer{all, err}
		}
		all = append(all, item)
	}
	return answer{all, nil}
}

// askAll puts every kind of query to a backup, for each of some times.
func askAll(ctx context.Context, a *waybill.Archive, times []waybill.Timestamp) map[string]answer {
	key := []byte("k")
	answers := map[string]answer{"imports": answerOf(a.Imports()), "events": answerOf(a.Events(0))}
	for i, at := range times {
		row, err := a.Get(ctx, at, key)
		if errors.Is(err, waybill.ErrNotFound) {
			err = nil
		}
		for name, given := range map[string]answer{
			"get": {row, err}, "scan": listOf(a.Scan(ctx, at, nil)), "fingerprint": answerOf(a.Fingerprint(ctx, at, nil)),
			"history": listOf(a.History(ctx, at, key)), "diff": listOf(a.Diff(ctx, times[0], at, nil)), "changes": listOf(a.Changes(ctx, times[0], at, nil)),
		} {
			answers[fmt.Sprint(name, " at time ", i)] = given
		}
	}
	return answers
}

// P8.
func TestEveryQueryOfADamagedBackupAnswersWhollyOrFails(t *testing.T) {
	t.Parallel()
	c, times := threeChains(t)
	whole, windows := askAll(t.Context(), c.auditorsCopy(), times), fmt.Sprint(c.catalog().Windows(nil))

	answered, refused := 0, 0
	check := func(damage string) {
		problems, notes := c.health()
		damaged := slices.ContainsFunc(c.catalog(), func(ch chain.Chain) bool { return ch.KnownDamage() != nil })
		assert.Equal(t, damaged, strings.Contains(problems+notes, "is damaged"), "status, with %s: %s %s", damage, problems, notes)
		if strings.Contains(notes, "Other chains have all its times") {
			assert.Equal(t, windows, fmt.Sprint(c.catalog().Windows(nil)), "status, with %s", damage)
		}
		for query, given := range askAll(t.Context(), c.auditorsCopy(), times) {
			if given.err == nil {
				answered++
				assert.Equal(t, whole[query], given, "%s, with %s", query, damage)
			} else {
				refused++
				assert.True(t, errors.Is(given.err, waybill.ErrDamaged) || errors.Is(given.err, waybill.ErrNotCovered), "%s, with %s: %v", query, damage, given.err)
			}
		}
	}
	c.eachDamage(check)
	require.Positive(t, min(answered, refused))
}

// A commit is recorded after its timestamp, and a backup of other keys does not wait for that.
func TestImportIsLostOnlyToAChainThatLookedAfterItsCommitWasRecorded(t *testing.T) {
	const committed, recordedBy = 25, 40
	for looked, want := range map[uint64][]waybill.ImportState{
		recordedBy - 5: {waybill.ImportCommitted},
		recordedBy + 5: {waybill.ImportCommitted, waybill.ImportLost},
	} {
		c := &cluster{t: t, blobs: blobtest.NewFaulty(blobtest.NewMemory().Open)}
		draft := func(full bool, end, commit uint64) *chainpb.Manifest {
			m, err := c.catalog().Draft("cluster", nil, full)
			require.NoError(t, err)
			m.End, m.LedgerAsOf, m.Ledger = end, end, []*chainpb.Outcome{{Import: 7, Committed: commit, Aborted: new(uint64(0))}}
			return m
		}
		publish := func(manifests ...*chainpb.Manifest) {
			for _, m := range manifests {
				_, err := archive.Publish(t.Context(), c.store(chainURL), m)
				require.NoError(t, err)
			}
		}
		publish(draft(true, 10, 0))
		publish(draft(false, recordedBy, committed), draft(true, looked, 0))

		imports, err := c.auditorsCopy().Imports()
		require.NoError(t, err)
		var states []waybill.ImportState
		for _, imp := range imports {
			states = append(states, imp.State)
		}
		require.Equal(t, want, states)
	}
}
