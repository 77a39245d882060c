package importer

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/clusterid"
)

// checkReadIn refuses a time that may have been read in another cluster with the same rows (S11).
func (s *Service) checkReadIn(ctx context.Context, spec *api.ImportSpec) error {
	if spec.ReadIn != "" {
		return clusterid.Check(spec.ReadIn, s.cfg.Cluster)
	}
	if spec.UnchangedSince == 0 || s.cfg.OwnFrom == nil {
		return nil
	}
	ownFrom, err := s.cfg.OwnFrom(ctx)
	if err != nil || ownFrom == 0 || spec.UnchangedSince < ownFrom {
		return err // The ranges judge the times before a promotion.
	}
	return api.Errorf(api.Code_REFUSED, "this cluster has taken over from another, whose timestamps look like its own: "+
		"name the cluster that gave the import's time, with --cluster, ReadIn or read_in")
}
