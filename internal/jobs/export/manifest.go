package export

import (
	"context"
	"encoding/json"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// ManifestName is the file that makes an export whole. Readers of a folder of Parquet pass over names that start with "_".
// Release 901ef8be knows it only as earlierManifestName.
const ManifestName, earlierManifestName = "_manifest.json", "manifest.json"

var manifestNames = []string{ManifestName, earlierManifestName}

// manifest is described in docs/tasks/export.md.
type manifest struct {
	Format      int          `json:"format"`
	Export      string       `json:"export"`
	Cluster     string       `json:"cluster"`
	Span        any          `json:"span"`
	Since       uint64       `json:"since,string,omitempty"`
	Until       uint64       `json:"until,string"`
	Fields      string       `json:"fields"`
	Rows        uint64       `json:"rows"`
	Fingerprint string       `json:"fingerprint"`
	Cursor      string       `json:"cursor"`
	Files       []listedFile `json:"files"`
}

func (m *manifest) result() *api.ExportResult {
	result := &api.ExportResult{Rows: m.Rows, Files: uint64(len(m.Files)), Fingerprint: m.Fingerprint, Cursor: m.Cursor, Until: m.Until}
	for _, file := range m.Files {
		result.Bytes += file.Bytes
	}
	return result
}

type listedFile struct {
	Name  string `json:"name"`
	Bytes uint64 `json:"bytes"`
}

func total(plan *wire.ParquetPlan, units []*wire.ParquetWritten) *api.ExportResult {
	result := &api.ExportResult{Until: plan.Job.Until}
	var sum fingerprint.Sum
	for _, u := range units {
		result.Rows, result.Files, result.Bytes = result.Rows+u.Rows, result.Files+uint64(u.Files), result.Bytes+u.Bytes
		sum.Merge(u.Fingerprint.Sum())
	}
	result.Fingerprint = sum.String()
	return result
}

// publish writes the manifest.
func (e *Export) publish(ctx context.Context, plan *wire.ParquetPlan, units []*wire.ParquetWritten) (*api.ExportResult, error) {
	job, sums := plan.Job, total(plan, units)
	if sums.Files == 0 {
		if err := writeEmpty(ctx, e.To, job); err != nil {
			return nil, err
		}
		units = []*wire.ParquetWritten{{Files: 1}}
	}
	files, err := e.listFiles(ctx, units)
	if err != nil {
		return nil, err
	}
	m := manifest{
		Format: 1, Export: e.ID, Cluster: plan.Cluster, Span: apijson.Object{}.Bytes("from", job.Spec.From).Bytes("to", job.Spec.To),
		Since: job.Since, Until: job.Until, Fields: job.Spec.Fields, Rows: sums.Rows, Fingerprint: sums.Fingerprint, Cursor: plan.Cursor, Files: files,
	}
	data, err := json.MarshalIndent(m, "", " ")
	if err == nil && e.Approve != nil {
		err = e.Approve(ctx, plan)
	}
	if err != nil {
		return nil, err
	}
	name := ManifestName
	if e.BesideEarlierRelease {
		name = earlierManifestName
	}
	return m.result(), e.To.Put(ctx, name, append(data, '\n'))
}

// listFiles returns the export's files, and fails unless they are exactly those of its units.
func (e *Export) listFiles(ctx context.Context, units []*wire.ParquetWritten) (files []listedFile, _ error) {
	missing := map[string]bool{}
	for _, u := range units {
		for file := range u.Files {
			missing[fileName(e.ID, u.Unit, file)] = true
		}
	}
	for object, err := range e.To.List(ctx, "part-") {
		if err != nil {
			return nil, err
		}
		if !missing[object.Name] {
			return nil, api.Errorf(api.Code_REFUSED, "%s is no file of this export, and readers would take it for one; export to another destination", object.Name)
		}
		delete(missing, object.Name)
		files = append(files, listedFile{object.Name, uint64(object.Size)})
	}
	for name := range missing {
		return nil, api.Errorf(api.Code_REFUSED, "%s has gone from the destination; empty that, and export again", name)
	}
	return files, nil
}

// anyManifest returns no data unless the destination has some export's.
func (e *Export) anyManifest(ctx context.Context) (name string, data []byte, err error) {
	for _, name = range manifestNames {
		if data, err = getIfThere(ctx, e.To, name); data != nil || err != nil {
			break
		}
	}
	return name, data, err
}

// manifest returns nil unless the destination has this export's.
func (e *Export) manifest(ctx context.Context) (*manifest, error) {
	_, data, err := e.anyManifest(ctx)
	var m manifest
	if err != nil || json.Unmarshal(data, &m) != nil || m.Export != e.ID {
		return nil, err
	}
	return &m, nil
}

// Finished returns nil unless this export is whole.
func (e *Export) Finished(ctx context.Context) (*api.ExportResult, error) {
	m, err := e.manifest(ctx)
	if m == nil {
		return nil, err
	}
	e.tidy(ctx)
	return m.result(), nil
}

// tidy removes what a whole export needed only for the work.
func (e *Export) tidy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_ = deleteAll(ctx, e.To, workPrefix) // The storage may forbid deleting, and readers pass over these.
}
