package store

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

func TestLoopHandlesNoEventsAfterTheStepThatStoppedItsStore(t *testing.T) {
	s := &Store{cfg: Config{Reactor: reactor.New(), Fatal: func(error) {}}}
	s.cfg.Log = &raftlog.Log{}
	s.ctx, s.cancel = context.WithCancel(t.Context())
	l, handled := newLoop(s), false
	l.inbox.urgent = []event{{run: func() { s.fatal(errors.New("a write failed")) }}}
	l.inbox.add([]event{{run: func() { handled = true }}})

	(&driver{store: s}).drive(l)
	require.Error(t, s.ctx.Err())
	require.False(t, handled)
}
