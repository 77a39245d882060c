package importer

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
)

// CheckImport implements api.ImportsServer.
func (s *Service) CheckImport(ctx context.Context, spec *api.ImportSpec) (*api.CheckImportResponse, error) {
	if spec.GetRevert() != nil {
		return &api.CheckImportResponse{}, s.checkRevert(ctx, spec)
	}
	if err := checkSpec(spec); err != nil {
		return nil, err
	}
	if err := s.checkParquet(ctx, spec); err != nil {
		return nil, err
	}
	if err := clusterid.Check(spec.ReadIn, s.cfg.Cluster); err != nil {
		return nil, err
	}
	return &api.CheckImportResponse{}, s.checkPast(ctx, max(spec.UnchangedSince, spec.Purge.GetBefore()))
}

// sinceOf returns the time since which an import's keys must be unchanged. CheckImport has refused one that names another cluster (S11).
func sinceOf(spec *api.ImportSpec) ingest.Since {
	return ingest.Since{At: spec.UnchangedSince, Unnamed: spec.ReadIn == "" && !spec.Unproven, Unproven: spec.Unproven}
}

// checkPast refuses a time that no node's clock can have reached.
func (s *Service) checkPast(ctx context.Context, at hlc.Timestamp) error {
	router := s.cfg.DB.Router()
	if at <= router.Time() {
		return nil
	}
	now, err := router.Now(ctx)
	if err == nil && at > hlc.Add(now, hlc.MaxOffset) {
		return api.Errorf(api.Code_INVALID, "%s lies in the future: the cluster's time is %s", hlc.Format(at), hlc.Format(now))
	}
	return err
}

func checkSpec(spec *api.ImportSpec) error {
	switch purge := spec.GetPurge(); {
	case purge == nil && spec.GetReplaceSpan() == nil:
		return checkInputs(spec)
	case purge == nil && spec.OnExisting == api.ImportSpec_EXISTING_SKIP:
		return api.Errorf(api.Code_INVALID, "an import that replaces a span cannot skip the keys that exist")
	case purge == nil:
		return cmp.Or(checkKeys(spec.ReplaceSpan), checkInputs(spec))
	case len(spec.Inputs) > 0 || spec.ReplaceSpan != nil || spec.UnchangedSince != 0 || purge.Before == 0:
		return api.Errorf(api.Code_INVALID, "a purge needs its keys and a time, and takes no input, span to replace or other time")
	default:
		return checkKeys(purge.Keys)
	}
}

// checkKeys refuses the spans that a variable which was never set would give.
func checkKeys(k *api.ImportSpec_Keys) error {
	switch start, end := len(k.GetStart()), len(k.GetEnd()); {
	case start+end == 0:
		return api.Errorf(api.Code_INVALID, "name the span whose rows are to go, by a prefix or a bound")
	case max(start, end) > api.MaxKeyBytes+1:
		return api.Errorf(api.Code_INVALID, "a bound of the span has %d bytes, and a key has at most %d", max(start, end), api.MaxKeyBytes)
	case spanOf(k).Empty():
		return api.Errorf(api.Code_INVALID, "the span of %s is empty", describeKeys(k))
	}
	return nil
}

func describeKeys(k *api.ImportSpec_Keys) string {
	if len(k.GetEnd()) == 0 {
		return fmt.Sprintf("the keys from %s on", keys.Quote(k.GetStart()))
	}
	return fmt.Sprintf("the keys from %s to %s", keys.Quote(k.Start), keys.Quote(k.End))
}

func checkInputs(spec *api.ImportSpec) error {
	if n := len(spec.GetInputs()); n == 0 || n > maxInputs {
		return api.Errorf(api.Code_INVALID, "an import starts with its spec, which names 1 to %d inputs, not %d", maxInputs, n)
	}
	_, knownExisting := onExisting(spec.OnExisting)
	if _, known := api.ImportSpec_OnDuplicate_name[int32(spec.OnDuplicate)]; !known || !knownExisting {
		return api.Errorf(api.Code_INVALID, "the rule for existing or duplicate keys is unknown")
	}
	for _, in := range spec.Inputs {
		if in.Streamed {
			continue
		}
		// This also keeps a URL with credentials out of the job's record.
		if _, err := blob.ParseURL(in.Name); err != nil {
			return err
		}
	}
	if !spec.HasURL() {
		return nil // The client parses its own files, by the rules of its release.
	}
	_, err := source.NewFormat(spec.Format)
	return err
}

func describe(spec *api.ImportSpec) string {
	const shown = 3
	var names []string
	for _, in := range spec.Inputs[:min(len(spec.Inputs), shown)] {
		names = append(names, in.Name)
	}
	text := strings.Join(names, ", ")
	if more := len(spec.Inputs) - shown; more > 0 {
		text += fmt.Sprintf(" and %d more", more)
	}
	if purge := spec.Purge; purge != nil {
		text = fmt.Sprintf("purge of %s, last written before %s", describeKeys(purge.Keys), hlc.Format(purge.Before))
	}
	if revert := spec.Revert; revert != nil {
		text = fmt.Sprintf("revert of %s to %s", describeKeys(revert.Keys), hlc.Format(revert.To))
	}
	if spec.ReplaceSpan != nil {
		text += ", replacing " + describeKeys(spec.ReplaceSpan)
	}
	if spec.DryRun {
		text += " (dry run)"
	}
	return text
}
