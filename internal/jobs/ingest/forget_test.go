package ingest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// collect gives up all the history of the scene's ranges.
func (s *scene) collect() {
	time.Sleep(10 * time.Millisecond)
	router := s.db.Router()
	now, err := router.Now(s.ctx)
	require.NoError(s, err)
	time.Sleep(10 * time.Millisecond)
	require.NoError(s, router.Each(s.ctx, s.span, 1, func(span.Span) *wire.Request {
		return &wire.Request{Collect: &wire.Collect{Oldest: now}}
	}, func(span.Span, *wire.Response) error { return nil }))
}

// A restore's owner is paused between the status table and the ranges. Its heir aborts the job, history moves on,
// and the owner's BEGIN then arrives (I5).
func TestBeginIsRefusedAfterItsFenceIsForgotten(t *testing.T) {
	s := newScene(t, servertest.Start(t, 3, withoutJobs))
	undecidedAt, err := s.first.Open(s.ctx, s.id, s.span, wire.ImportStep_RESERVE)
	require.NoError(t, err)
	require.NoError(t, s.heir.Abort(s.ctx, s.id))
	late := &wire.ImportStep{Import: s.id, Step: wire.ImportStep_BEGIN, OnExisting: wire.ImportStep_RESERVE, StatusTime: undecidedAt}
	_, err = s.first.Step(s.ctx, s.span, late)
	require.True(t, api.HasCode(err, api.Code_ABORTED), err)

	s.collect()
	s.split(rowCount / 4)
	for _, i := range []int{0, rowCount / 4, rowCount / 2} {
		_, err = s.first.Step(s.ctx, span.Span{Start: s.key(i), End: s.key(i + 1)}, late)
		require.True(t, api.HasCode(err, api.Code_CONFLICT), err)
		_, err = s.put(i, "free")
		require.NoError(t, err)
	}
	require.True(t, api.HasCode(s.first.Begin(s.ctx, s.id, s.span, wire.ImportStep_RESERVE), api.Code_ABORTED))

	s.id = api.NewJobID()
	s.load(wire.ImportStep_REPLACE)
	s.commit(s.first)
	require.Len(t, s.scan(0), rowCount, "a later import is not held up")
}
