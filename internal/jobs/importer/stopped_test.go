package importer_test

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// stopping yields more rows than a batch has, and then calls stop.
func stopping(stop func()) iter.Seq2[waybill.Row, error] {
	return func(yield func(waybill.Row, error) bool) {
		for i := range 20_000 {
			if !yield(waybill.Row{Key: fmt.Append(nil, "k", i)}, nil) {
				return
			}
		}
		stop()
	}
}

// A panic runs the same deferred calls as Goexit does, before it ends the program.
func TestIteratorThatNeverReturnsImportsNothing(t *testing.T) {
	e := start(t, 1)
	for _, repeatable := range []bool{false, true} {
		_, err := e.db.ImportRows(e.ctx, stopping(runtime.Goexit), waybill.ImportOptions{Repeatable: repeatable})
		require.ErrorIs(t, err, waybill.ErrInvalid)
		require.Empty(t, e.state())
	}
}

// lateContext has ended a second before the contexts that are derived from it hear of that.
type lateContext struct {
	context.Context
	heard chan struct{}
}

func (lateContext) Value(any) any { return nil }

func (c lateContext) Done() <-chan struct{} { return c.heard }

func TestIteratorThatEndsWithItsContextImportsNothing(t *testing.T) {
	e := start(t, 1)
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	late := lateContext{ctx, make(chan struct{})}
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, func() { close(late.heard) }) })
	_, err := e.db.ImportRows(late, stopping(cancel), waybill.ImportOptions{})
	require.ErrorIs(t, err, waybill.ErrUnavailable)
	require.Empty(t, e.state())
}
