package extsort

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestSortersShareTheirWorkers(t *testing.T) {
	disk := make(chan struct{})
	scratch := NewScratch(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			<-disk
		}
		return nil
	})), "sort", Limits{RunBytes: 1, Workers: 4})
	scratch.LimitWorkers(1)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	first, second, row := scratch.NewSorter(t.Context()), scratch.NewSorter(ctx), Row{Key: []byte("k")}
	defer first.Close()
	defer second.Close()
	require.NoError(t, first.Add(row))
	waited := second.Add(row)
	close(disk)
	require.ErrorIs(t, waited, context.DeadlineExceeded)
	require.NoError(t, first.Add(row))
	require.NoError(t, first.Spill())
}
