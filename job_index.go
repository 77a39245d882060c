package waybill

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/control"
)

// Index finds the rows under a prefix by fields of their JSON values. See [Where].
type Index struct {
	Name   string
	Prefix []byte
	// Fields are members of the values, with dots for nesting. A row is in the index if each is a string, a number or a boolean.
	Fields []string

	// WholeFrom is the earliest time of a lookup, and zero while the index is being filled. Only [DB.Indexes] fills it in, as it does Job.
	WholeFrom Timestamp
	// Job is the one that fills it, or has.
	Job JobID
}

// IndexOptions adjusts the job that creates or drops an index.
type IndexOptions struct {
	// These are as in [ImportOptions].
	Detach bool
	Watch  func(Job)
}

// IndexResult is what a job did to an index.
type IndexResult struct {
	Job JobID
	// Rows counts those that the backfill has put in the index.
	Rows uint64
}

// CreateIndex makes an index, and returns once that has the rows that were there. The keys can be read and written meanwhile.
// It first waits for their undecided imports. From its start, a value whose fields are too long for the index is refused with
// [ErrInvalid]. If there is such a row already, it fails in the same way, and leaves no index.
func (db *DB) CreateIndex(ctx context.Context, index Index, opts IndexOptions) (IndexResult, error) {
	return db.runIndexJob(ctx, opts, func(ctx context.Context, node api.IndexesClient, id uint64) (*api.Job, error) {
		return node.CreateIndex(ctx, &api.CreateIndexRequest{Id: id, Name: index.Name, Prefix: index.Prefix, Fields: index.Fields})
	})
}

// DropIndex removes an index, and no row.
func (db *DB) DropIndex(ctx context.Context, name string, opts IndexOptions) (IndexResult, error) {
	return db.runIndexJob(ctx, opts, func(ctx context.Context, node api.IndexesClient, id uint64) (*api.Job, error) {
		return node.DropIndex(ctx, &api.DropIndexRequest{Id: id, Name: name})
	})
}

func (db *DB) runIndexJob(ctx context.Context, opts IndexOptions, start func(context.Context, api.IndexesClient, uint64) (*api.Job, error)) (IndexResult, error) {
	id := JobID(api.NewJobID())
	ordering, err := db.control.InThisRun(ctx, uint64(id))
	if err != nil {
		return IndexResult{}, err
	}
	if err := db.control.CallAnyNode(ordering, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		_, err := start(ctx, api.NewIndexesClient(conn), uint64(id))
		return err
	}); err != nil || opts.Detach {
		return IndexResult{Job: id}, control.UnknownIfUnanswered(uint64(id), err)
	}
	var result api.IndexResult
	err = db.jobResult(ctx, id, opts.Watch, &result)
	return IndexResult{Job: id, Rows: result.Rows}, err
}

// Indexes returns every index, in the order of their names.
func (db *DB) Indexes(ctx context.Context) (indexes []Index, err error) {
	var resp *api.ListIndexesResponse
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		resp, err = api.NewIndexesClient(conn).ListIndexes(ctx, &api.ListIndexesRequest{})
		return err
	})
	for _, x := range resp.GetIndexes() {
		indexes = append(indexes, Index{Name: x.Name, Prefix: x.Prefix, Fields: x.Fields, WholeFrom: Timestamp(x.WholeFrom), Job: JobID(x.Job)})
	}
	return indexes, err
}

// IndexCheck is how an index stood against its rows at one time.
type IndexCheck struct {
	// Rows counts those that have the index's fields. Missing are the ones that no lookup finds, and any is a fault.
	Rows, Missing uint64
	// Stale counts what is left of rows that have changed or gone. Lookups pass over that, and the cluster deletes it by itself.
	Stale     uint64
	Timestamp Timestamp
}

// CheckIndex holds an index against all its rows. One node reads them, at the pace of bulk work.
func (db *DB) CheckIndex(ctx context.Context, name string) (IndexCheck, error) {
	conn, err := db.router.AnyConn(ctx)
	if err != nil {
		return IndexCheck{}, err
	}
	found, err := api.NewIndexesClient(conn).CheckIndex(ctx, &api.CheckIndexRequest{Name: name})
	if err != nil {
		return IndexCheck{}, api.AsError(control.NoNews(err))
	}
	return IndexCheck{Rows: found.Rows, Missing: found.Missing, Stale: found.Stale, Timestamp: Timestamp(found.Timestamp)}, nil
}
