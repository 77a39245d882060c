package startup

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

// Applicant asks a cluster for a node's first life, or its next.
type Applicant struct {
	Request *wire.JoinRequest
	// Previous is the store on the disk, if there is one. Foreign says that nobody knows what it holds, so it is never spare.
	Previous *wire.Identity
	Foreign  bool
	Dial     enrol.Dial
	Dir      *datadir.Dir
	DirName  string
	Logger   *slog.Logger

	// Hindrance says why the last try failed, if a cluster was there to join.
	Hindrance  error
	complained time.Time
}

// Try asks the contacts once. It returns no identity if none has granted one, and an error only if the node must exit.
func (a *Applicant) Try(ctx context.Context, contacts rpc.List) (*wire.Identity, *wire.Gossip, error) {
	granted, err := a.Dial.Join(ctx, contacts.Addresses, contacts.Aliases, a.Request)
	switch {
	case err == nil:
		identity := &wire.Identity{Cluster: granted.Table.GetCluster(), Store: granted.Store}
		if granted.PreviousSpare && !a.Foreign {
			if next, err := a.Dir.NextAside(); err == nil { // Otherwise the old store is kept.
				identity.SpareAside = next
			}
		}
		return identity, granted.Table, nil
	case api.HasCode(err, api.Code_ABORTED):
		return nil, nil, err
	case api.HasCode(err, api.Code_ALREADY_EXISTS) && a.Previous != nil:
		// Were it to go on asking, it would end that node's life at its next restart.
		return nil, nil, errors.Join(preflight.Displaced(a.DirName, a.Previous, err.Error()), a.Dir.Displace(a.Previous))
	case api.HasCode(err, api.Code_NOT_FOUND):
		err = nil
	case time.Since(a.complained) > complainEvery:
		a.Logger.Warn("cannot join yet", "error", err)
		a.complained = time.Now()
	}
	a.Hindrance = err
	return nil, nil, nil
}
