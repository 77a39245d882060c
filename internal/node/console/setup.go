package console

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
)

// setup is what operators have declared. Each list is shown even if another cannot be read.
type setup struct {
	Indexes                          []*api.Index
	Callers                          []*api.CallerRule
	Five                             []*api.SpanReplicas
	IndexesErr, CallersErr, SpansErr error
}

func (c *Console) setup(r *http.Request) any {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	var page setup
	var reads sync.WaitGroup
	reads.Go(func() { page.Indexes, page.IndexesErr = c.cfg.Indexes(ctx) })
	reads.Go(func() { page.Callers, page.CallersErr = c.cfg.Callers(ctx) })
	page.Five, page.SpansErr = c.cfg.Replicas(ctx)
	page.Five = slices.DeleteFunc(page.Five, func(s *api.SpanReplicas) bool { return s.Replicas != 5 })
	reads.Wait()
	return page
}
