package server

import (
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/jobs/index"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/node/serving"
)

// serveIndexes must come before whatever serves lookups.
func (inc *incarnation) serveIndexes(server grpc.ServiceRegistrar, jobs *job.Manager, throttle *pace.Throttle) *index.Service {
	indexes := index.New(index.Config{
		DB: inc.db, Jobs: jobs, Throttle: throttle, Logger: inc.log, Has: inc.has, Held: inc.store.HeldStates, Writers: inc.indexed,
		Serving: func() error { return inc.may(serving.TakeClients) }, TakesNoWrites: inc.takesNoWrites, Recovered: rewind.Last, KnownToHave: inc.members.Has,
	})
	inc.db.Indexes = indexes
	api.RegisterIndexesServer(server, indexes)
	return indexes
}
