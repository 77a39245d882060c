package workload

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

const recordVersion = 4

// identity decides a run's keys and values, and who keeps which part of the record.
type identity struct {
	Name              string
	Seed              uint64
	Mix               ledger.Mix
	Shipments, Ranges int
	Clients           int
}

// saved is one client's record between runs.
type saved struct {
	Identity identity
	Client   int
	Ledger   ledger.Record
	// ChainURL and Moments are those of the last run that took backups.
	ChainURL string
	Moments  []moment
}

func readRecord(path string) (s saved, err error) {
	content, err := statefile.Read(vfs.Default, path, recordVersion)
	if err != nil {
		return s, err
	}
	err = gob.NewDecoder(bytes.NewReader(content)).Decode(&s)
	return s, err
}

// adopt makes the run the one that a record describes, once all clients turn out to have the same.
func (r *run) adopt(ctx context.Context, s saved) error {
	if s.Identity.Clients != r.team.Size || s.Client != r.team.Index {
		return api.Errorf(api.Code_INVALID, "%s is the record of client %d/%d", r.Record, s.Client, s.Identity.Clients)
	}
	all, err := team.Gather(ctx, r.team, s.Identity)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(all, func(id identity) bool { return id != all[0] }); i >= 0 {
		return api.Errorf(api.Code_INVALID, "clients 0 and %d have different data or records: %+v and %+v", i, all[0], all[i])
	}
	id := s.Identity
	r.identity, r.span = id, waybill.Prefix(id.Name+"/")
	r.report = Report{Seed: id.Seed, Mix: id.Mix.Name, Prefix: id.Name + "/", Shipments: id.Shipments, Ranges: id.Ranges, Clients: id.Clients}
	r.ledger = ledger.New(driver.New(r.db), ledger.Config{
		Prefix: r.report.Prefix, Seed: id.Seed, Shipments: uint32(id.Shipments), Mix: id.Mix, Ranges: id.Ranges, Purgers: r.Purgers,
		Share: ledger.Share{Index: uint32(r.team.Index), Of: uint32(r.team.Size), Pool: r.poolMoves},
	})
	r.ledger.Resume(s.Ledger)
	r.chain = &chain{db: r.db, team: r.team, url: s.ChainURL, moments: s.Moments}
	return nil
}

func (r *run) poolMoves(ctx context.Context, mine []ledger.Move) ([]ledger.Move, error) {
	all, err := team.Gather(ctx, r.team, mine)
	return slices.Concat(all...), err
}

// begin takes up the run in the record's file if there is one, and otherwise names a new run.
func (r *run) begin(ctx context.Context) (resumed bool, err error) {
	// The name does not come from the seed, so that a seed can be run again on the same cluster.
	first, err := team.Once(ctx, r.team, func() (identity, error) {
		return identity{Name: "ledger-" + strings.ToLower(rand.Text()[:5]), Seed: r.Seed}, nil
	})
	if err != nil {
		return false, err
	}
	fresh := identity{first.Name, first.Seed, r.Mix, r.Shipments, r.Ranges, r.team.Size}
	s, err := readRecord(r.Record)
	if errors.Is(err, fs.ErrNotExist) {
		return false, r.adopt(ctx, saved{Identity: fresh, Client: r.team.Index})
	}
	switch id := s.Identity; {
	case err != nil:
		return false, err
	case id.Mix != r.Mix || id.Shipments != r.Shipments || id.Ranges != r.Ranges:
		return false, api.Errorf(api.Code_INVALID, "%s goes with --mix %s --shipments %d --ranges %d", r.Record, id.Mix.Name, id.Shipments, id.Ranges)
	case s.Ledger.Imported != 0 && !r.Quiet && !r.skips(StepCommit):
		return false, api.Errorf(api.Code_INVALID, "the run in %s has committed its import; pass --skip %s", r.Record, StepCommit)
	}
	return true, r.adopt(ctx, s)
}

// forget removes the record's file, which the first write would make false.
func (r *run) forget() error {
	if err := os.Remove(r.Record); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// save writes the record's file, if the run has one and knows what the cluster holds.
func (r *run) save() error {
	if violations, _ := r.ledger.Violations(); r.Record == "" || r.unsure || violations > 0 {
		return nil
	}
	var content bytes.Buffer
	s := saved{Identity: r.identity, Client: r.team.Index, Ledger: r.ledger.Record(), ChainURL: r.chain.url, Moments: r.chain.moments}
	if err := gob.NewEncoder(&content).Encode(s); err != nil {
		return err
	}
	return statefile.Write(vfs.Default, r.Record, recordVersion, content.Bytes())
}
