package backup

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
)

// TryStorage implements wire.BackupWorkerServer.
func (s *Service) TryStorage(ctx context.Context, req *wire.TryStorageRequest) (*wire.TryStorageResponse, error) {
	store, err := s.cfg.Blobs(ctx, req.Url)
	if err == nil {
		err = archive.Try(ctx, store, req.File, req.Write)
	}
	if err != nil {
		s.cfg.Logger.Warn("this node cannot use a backup's storage", "error", err)
	}
	return &wire.TryStorageResponse{}, err
}

// logRefusal puts a refusal of this node's credentials in its own log, since the job's owner may be another.
func (c Config) logRefusal(err error) {
	if api.HasCode(err, api.Code_PERMISSION_DENIED) {
		c.Logger.Warn("this node cannot use a backup's storage", "error", err)
	}
}

// doWithout notes why others do a node's work.
func (r *run) doWithout(store wire.StoreID, why error) {
	if r.saved.Without == nil {
		r.saved.Without = map[uint32]string{}
	}
	r.saved.Without[wire.NodeOf(store)] = strings.ToValidUTF8(why.Error(), "?")
}

func (r *run) without() []string { return slices.Sorted(maps.Values(r.saved.Without)) }
