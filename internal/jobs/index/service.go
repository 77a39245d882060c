package index

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// The limits on definitions. Each index over a key adds a part to every commit that puts it.
const (
	maxIndexes, maxOverOneKey = 128, 8
	maxFields, maxFieldBytes  = 8, 256
	maxPrefixBytes            = 1024
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

var errReadOnly = api.Errorf(api.Code_READ_ONLY, "the cluster takes no writes. A standby gets its indexes from its primary, so change them there")

// Config is what a Service needs of its node.
type Config struct {
	DB       *kv.DB
	Jobs     *job.Manager
	Throttle *pace.Throttle
	Logger   *slog.Logger
	Has      func(context.Context, protocol.Feature) (bool, error)
	// KnownToHave is Has by what the node has heard, and reads nothing.
	KnownToHave func(protocol.Feature) bool
	// Held returns the states of the ranges whose leases the node has.
	Held func() []*command.State
	// Writers is the list by which the node's commits get their entries.
	Writers Writers
	// Serving fails while the node takes no clients.
	Serving func() error
	// TakesNoWrites reports whether the cluster is a standby, or has stopped for one.
	TakesNoWrites func() bool
	// Recovered returns when the cluster was last recovered, or zero.
	Recovered func(*kv.Tx) (hlc.Timestamp, error)
}

// Writers is a list of indexes that only grows by itself.
type Writers interface {
	Known() []*wire.Index
	Forget(id uint64)
}

// Service implements api.IndexesServer and kv.Indexes.
type Service struct {
	api.UnimplementedIndexesServer
	Config
	// whole has records by their names.
	whole sync.Map
	stale chan staleEntries
}

// New returns a service, and registers its kind of job.
func New(config Config) *Service {
	s := &Service{Config: config, stale: make(chan staleEntries, staleBatches)}
	config.Jobs.Register(api.KindIndex, runner{s})
	return s
}

func invalid(format string, args ...any) error { return api.Errorf(api.Code_INVALID, format, args...) }

func checkDefinition(x *wire.Index) error {
	switch {
	case !validName.MatchString(x.Name):
		return invalid("%.80q is no name for an index: use up to 64 letters, digits, dots, dashes and underscores", x.Name)
	case len(x.Prefix) > maxPrefixBytes:
		return invalid("an index's prefix of %d bytes is over the limit of %d", len(x.Prefix), maxPrefixBytes)
	case len(x.Fields) == 0 || len(x.Fields) > maxFields:
		return invalid("an index needs 1 to %d fields, not %d", maxFields, len(x.Fields))
	}
	for i, field := range x.Fields {
		if len(field) > maxFieldBytes || field != strings.TrimSpace(field) || slices.Contains(strings.Split(field, "."), "") {
			return invalid("%.80q is no field: give a member's name, or names with dots between them, in up to %d bytes and with no space around it", field, maxFieldBytes)
		}
		if slices.Contains(x.Fields[:i], field) {
			return invalid("the field %q is given twice", field)
		}
	}
	return nil
}

// checkRoom fails if a new index has another's name, or would be one too many.
func checkRoom(x *wire.Index, records []*wire.IndexRecord) error {
	all := []*wire.Index{x}
	for _, r := range records {
		if all = append(all, r.Index); r.Index.Name == x.Name {
			return api.Errorf(api.Code_ALREADY_EXISTS, "there is already the %s", describe(r.Index))
		}
	}
	if len(all) > maxIndexes {
		return api.Errorf(api.Code_REFUSED, "the cluster has %d indexes, which is the limit", maxIndexes)
	}
	for _, inner := range all {
		over := slices.DeleteFunc(slices.Clone(all), func(outer *wire.Index) bool { return !outer.Rows().Covers(inner.Rows()) })
		if len(over) > maxOverOneKey {
			return api.Errorf(api.Code_REFUSED, "the keys under %.80q have %d indexes, which is the limit", inner.Prefix, maxOverOneKey)
		}
	}
	return nil
}

func describe(x *wire.Index) string {
	return fmt.Sprintf("index %s of %.80q on %s", x.Name, x.Prefix, strings.Join(x.Fields, ","))
}

// CreateIndex implements api.IndexesServer.
func (s *Service) CreateIndex(ctx context.Context, req *api.CreateIndexRequest) (*api.Job, error) {
	x := &wire.Index{Id: req.Id, Name: req.Name, Prefix: req.Prefix, Fields: req.Fields}
	if err := checkDefinition(x); err != nil {
		return nil, err
	}
	if has, err := s.Has(ctx, protocol.Indexes); !has {
		return nil, cmp.Or(err, protocol.Indexes.Require("an index", protocol.V6))
	}
	if s.TakesNoWrites() {
		return nil, errReadOnly
	}
	return s.create(ctx, &wire.IndexRecord{Index: x})
}

func (s *Service) create(ctx context.Context, record *wire.IndexRecord) (*api.Job, error) {
	x := record.Index
	return s.submit(ctx, x.Id, "create the "+describe(x), &wire.IndexSpec{Create: x}, func(tx *kv.Tx) error {
		records, err := readAll(tx)
		if err == nil {
			err = checkRoom(x, records)
		}
		if err == nil {
			err = s.endEarlier(ctx, x)
		}
		if err != nil {
			return err
		}
		return s.putNew(tx, record)
	})
}

// endEarlier stops the lookups in the indexes that have had a new one's name. A drop frees the name before its job has done that,
// and until then a node that still knows the old index by that name would answer from it (N2).
func (s *Service) endEarlier(ctx context.Context, x *wire.Index) error {
	unfinished, err := job.Active(ctx, s.DB, api.KindIndex)
	if err != nil {
		return err
	}
	for _, record := range unfinished {
		var spec wire.IndexSpec
		if err := spec.UnmarshalVT(record.Spec); err != nil {
			return err
		}
		for _, earlier := range []*wire.Index{spec.Drop, spec.Create} {
			if earlier.GetName() != x.Name {
				continue
			}
			// One that is still in the table has taken the name just now.
			_, err := s.stored(ctx, earlier)
			if api.HasCode(err, api.Code_ABORTED) {
				_, err = s.end(ctx, earlier)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// DropIndex implements api.IndexesServer.
func (s *Service) DropIndex(ctx context.Context, req *api.DropIndexRequest) (*api.Job, error) {
	if started, err := s.Jobs.Get(ctx, req.Id); !api.HasCode(err, api.Code_NOT_FOUND) {
		return started, err
	}
	record, err := s.find(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	if s.TakesNoWrites() {
		return nil, errReadOnly
	}
	return s.startDrop(ctx, req.Id, record)
}

func (s *Service) startDrop(ctx context.Context, id uint64, record *wire.IndexRecord) (*api.Job, error) {
	started, err := s.submit(ctx, id, "drop the "+describe(record.Index), &wire.IndexSpec{Drop: record.Index}, func(tx *kv.Tx) error {
		return remove(tx, record.Index)
	})
	if err == nil && record.WholeFrom == 0 {
		_, _ = s.Jobs.Cancel(ctx, record.Job) // It also fails by itself once it finds its record gone.
	}
	return started, err
}

func (s *Service) submit(ctx context.Context, id uint64, description string, spec *wire.IndexSpec, decide func(*kv.Tx) error) (*api.Job, error) {
	packed, err := spec.MarshalVT()
	if err != nil {
		return nil, err
	}
	return s.Jobs.Submit(ctx, job.Request{ID: id, Kind: api.KindIndex, Description: description, Spec: packed, Decide: decide})
}

// ListIndexes implements api.IndexesServer.
func (s *Service) ListIndexes(ctx context.Context, _ *api.ListIndexesRequest) (*api.ListIndexesResponse, error) {
	t, err := s.readTable(ctx)
	resp := &api.ListIndexesResponse{}
	for _, r := range t.records {
		shown := &api.Index{Name: r.Index.Name, Prefix: r.Index.Prefix, Fields: r.Index.Fields, Job: r.Job}
		if resp.Indexes = append(resp.Indexes, shown); t.recovered <= r.Index.Created {
			shown.WholeFrom = cmp.Or(r.WholeFrom, r.Mirror.GetFrom())
		}
	}
	return resp, err
}

// AllHave implements kv.Indexes.
func (s *Service) AllHave(f protocol.Feature) bool { return s.KnownToHave(f) }

// Known implements kv.Indexes.
func (s *Service) Known(name string) *wire.IndexRecord {
	known, _ := s.whole.Load(name)
	record, _ := known.(*wire.IndexRecord)
	return record
}

// Whole implements kv.Indexes.
func (s *Service) Whole(ctx context.Context, name string) (*wire.IndexRecord, error) {
	s.whole.Delete(name)
	// A recovery starts every node anew, and is in the tables before any takes a client. So no node knows an index from before one.
	if err := s.Serving(); err != nil {
		return nil, err
	}
	record, err := s.find(ctx, name)
	if err != nil {
		return nil, err
	}
	if record.Mirror != nil {
		return record, nil
	}
	if record.WholeFrom == 0 {
		return nil, api.Errorf(api.Code_REFUSED, "the index %q is being filled, and serves no lookup until it is whole: see 'waybill index list'", name)
	}
	s.whole.Store(name, record)
	return record, nil
}
