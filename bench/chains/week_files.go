package chains

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// version is one write. Its value follows from the rest.
type version struct {
	at      hlc.Timestamp
	row     int
	deleted bool
}

func (v version) entry() rows.Entry {
	e := rows.Entry{Key: keys.User(key("", int32(v.row))), Timestamp: v.at, Deleted: v.deleted}
	if !v.deleted {
		e.Value = value(int32(v.row), v.at)
	}
	return e
}

// week is the rows at its start, and the writes since, in order of time.
type week struct {
	cluster    string
	start, end hlc.Timestamp
	versions   []version
}

func newWeek(o Options, cluster string) week {
	w := week{cluster: cluster, end: hlc.Timestamp(time.Now().Add(-time.Hour).UnixNano())}
	w.start = hlc.Add(w.end, -7*24*time.Hour)
	for row := range o.Rows {
		w.versions = append(w.versions, version{at: w.start, row: row})
	}
	random := rand.New(rand.NewPCG(o.Seed, 0))
	writes := uint64(o.Churn * float64(o.Rows))
	for i := range writes {
		w.versions = append(w.versions, version{w.start + (i+1)*((w.end-w.start)/writes), random.IntN(o.Rows + o.Rows/10), random.IntN(10) == 0})
	}
	return w
}

func (w week) until(at hlc.Timestamp) int {
	return sort.Search(len(w.versions), func(i int) bool { return w.versions[i].at > at })
}

func (w week) fingerprint(at hlc.Timestamp) string {
	state := map[int]version{}
	for _, v := range w.versions[:w.until(at)] {
		state[v.row] = v
	}
	var sum fingerprint.Sum
	for _, v := range state {
		if e := v.entry(); !e.Deleted {
			sum.Add(keys.Bare(e.Key), e.Value)
		}
	}
	return sum.String()
}

// write stores the week as a chain of so many links.
func (w week) write(ctx context.Context, to folder, links int) error {
	all := chainpb.Spans(span.Set{keys.Users})
	parent := chain.Link{Manifest: &chainpb.Manifest{}}
	for number := range uint64(links) {
		m := &chainpb.Manifest{Cluster: w.cluster, Chain: 1, Link: uint32(number), Job: number + 1, Parent: parent.Hash, Start: parent.End, Scope: all}
		if m.End = w.start + number*((w.end-w.start)/uint64(links-1)+1); number == 0 {
			m.Start, m.Introduced = w.start-1, all
		}
		var entries []rows.Entry
		for _, v := range w.versions[w.until(m.Start):w.until(m.End)] {
			entries = append(entries, v.entry())
		}
		slices.SortFunc(entries, pack.Compare)
		m.Writers = []string{chain.DataPrefix(m.Job) + "week-"}
		writer := pack.NewWriter(to, m.Writers[0], pack.Limits{})
		var err, ended, closed error
		for i := 0; i < len(entries) && err == nil; i++ {
			err = writer.Add(ctx, entries[i])
		}
		m.Root, ended = writer.EndRun(ctx)
		m.Bytes, closed = writer.Close(ctx)
		if err = errors.Join(err, ended, closed); err == nil {
			parent, err = archive.Publish(ctx, to, m)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// folder changes a blob server's files behind its back, and without its syncs.
type folder struct {
	blob.Store
	dir       string
	spareFrom uint32
}

func (f folder) Put(_ context.Context, name string, data []byte) error {
	file := filepath.Join(f.dir, name)
	return errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, data, 0o600))
}

func (f folder) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return f.Put(ctx, name, data)
}

// Delete spares the manifests and markers of the last links.
func (f folder) Delete(_ context.Context, names ...string) (err error) {
	for _, name := range names {
		if file, ok := chain.ParseName(name); !ok || file.Last < f.spareFrom {
			err = errors.Join(err, os.Remove(filepath.Join(f.dir, name)))
		}
	}
	return err
}

// prune does what the schedule would an hour later. It leaves 900 links' names to be listed, as many as
// an hour and one run of 512 have.
func (f folder) prune(ctx context.Context) (err error) {
	if f.Store, _, err = blob.OpenDirectory("file://" + f.dir); err != nil {
		return err
	}
	catalog, err := archive.Load(ctx, f)
	if err != nil {
		return err
	}
	f.spareFrom = catalog[0].Last().Link - min(catalog[0].Last().Link, 900)
	return archive.Prune(ctx, f, hlc.Max, hlc.Max, nil, archive.ReadBackHere(ctx, f))
}
