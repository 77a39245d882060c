// Package directory says which range holds a key, and hands out range IDs.
//
// Descriptors are stored as rows in the first range, whose own descriptor is gossiped. The rows are
// hints (R5): holders publish them some time after a change, and the highest generation wins. Any node
// answers lookups, from its replicas, its router's cache, the rows and, where those fail, the other
// members' replicas. Whatever it finds missing from the rows on the way, it publishes.
package directory

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route"
)

// Store is the node's replicas.
type Store interface {
	// Lookup returns the route of a local replica, or nil.
	Lookup(key []byte, reverse bool) *wire.Route
	// Changed is signalled when TakeChanged has descriptors to publish.
	Changed() <-chan struct{}
	TakeChanged() []*wire.Descriptor
}

// Directory is one node's access to the directory. It is safe for concurrent use.
type Directory struct {
	store  Store
	router *route.Router
	node   *route.NodeConfig
	logger *slog.Logger
	tasks  *route.Tasks

	// readFailed is when the rows last could not be read.
	readFailed atomic.Pointer[time.Time]
	surveys    chan struct{} // one slot for each survey of the members
	surveyPace *rate.Limiter

	mu          sync.Mutex
	unpublished map[uint64]*publication // by range ID
	wake        chan struct{}

	ids chan idBlock // holds the block while nobody is taking an ID from it
}

// Start begins to publish the store's descriptors, through the node's router.
func Start(store Store, router *route.Router, logger *slog.Logger) *Directory {
	d := &Directory{
		store: store, router: router, node: router.Node(), logger: logger, tasks: route.NewTasks(),
		surveys:     make(chan struct{}, maxSurveys),
		surveyPace:  rate.NewLimiter(surveyRate, surveyBurst),
		unpublished: map[uint64]*publication{},
		wake:        make(chan struct{}, 1),
		ids:         make(chan idBlock, 1),
	}
	d.ids <- idBlock{}
	d.tasks.Go(d.publishAll)
	return d
}

// Close stops publishing. The next holders of this node's ranges publish what is left.
func (d *Directory) Close() { d.tasks.Close() }
