package importer

import (
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// Releases before protocol 8 make other rows of a Parquet file. So that no import has rows of both kinds, a node reads none while
// the cluster may have such a node, nor beside a caller that reads some by those rules. upload.Files keeps the caller's side.

func (s *Service) versionFor(ctx context.Context, f protocol.Feature) (uint32, error) {
	if s.cfg.ClusterVersion == nil {
		return protocol.Newest, nil
	}
	return s.cfg.ClusterVersion(ctx, uint32(f))
}

func (s *Service) mayReadParquet(ctx context.Context) error {
	version, err := s.versionFor(ctx, protocol.ExactParquet)
	return cmp.Or(err, protocol.ExactParquet.Require("an import of Parquet with a URL", version))
}

// checkParquet goes by names. SortBlob asks again once it has seen what a file is, whichever node took the import.
func (s *Service) checkParquet(ctx context.Context, spec *api.ImportSpec) error {
	if !spec.HasURL() {
		return nil
	}
	format, err := source.NewFormat(spec.Format)
	if err != nil {
		return err
	}
	var byCaller, byNodes bool
	for _, in := range spec.Inputs {
		if format.IsParquet(in.Name, nil) {
			byCaller, byNodes = byCaller || in.Streamed, byNodes || !in.Streamed
		}
	}
	switch {
	case !byNodes:
		return nil
	case byCaller && !spec.Format.GetSameParquet():
		return api.Errorf(api.Code_REFUSED, "the caller reads Parquet by an earlier release's rules, and would make other rows than the nodes do: "+
			"upgrade it, or give all files as URLs")
	}
	return s.mayReadParquet(ctx)
}

// textFolders returns none while a node might not know the request's field. No Parquet is read then.
func (t *task) textFolders(ctx context.Context) ([]string, error) {
	names := source.TextFolders(t.spec.Inputs)
	if len(names) == 0 || !t.spec.HasURL() {
		return nil, nil
	}
	version, err := t.versionFor(ctx, protocol.ExactParquet)
	if !protocol.ExactParquet.In(version) {
		return nil, err
	}
	return names, nil
}
