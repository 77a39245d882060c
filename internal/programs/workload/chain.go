package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

const randomMoments = 2

// chain is the run's backups, and the moments in them that are to be restored.
type chain struct {
	db   *waybill.DB
	team *team.Team
	url  string
	span waybill.Span

	extending sync.Mutex // held during a backup, since two would race for the same link
	links     []waybill.Link
	taken     []Backup

	moments []moment
	// inputs has the files beside the chain that each import of several clients reads.
	inputs map[string][]blob.Location
}

type moment struct {
	Name string
	At   waybill.Timestamp
}

func (m moment) String() string { return fmt.Sprintf("%s (%v)", m.Name, m.At) }

// newChain checks that the blob server answers, before the run has changed anything.
func newChain(ctx context.Context, r *run) (*chain, error) {
	url, err := team.Once(ctx, r.team, func() (string, error) { return r.chainURL(ctx) })
	return &chain{db: r.db, team: r.team, url: url, span: r.span}, err
}

func (r *run) chainURL(ctx context.Context) (string, error) {
	location, err := blob.ParseURL(r.BackupURL)
	if err != nil {
		return "", err
	}
	location.Path = location.Key(r.identity.Name)
	store, err := r.openBlobs(ctx, location)
	if err != nil {
		return "", err
	}
	for _, err := range store.List(ctx, "") {
		if err != nil {
			return "", err
		}
	}
	return location.String(), nil
}

func (r *run) openBlobs(ctx context.Context, location blob.Location) (_ blob.Store, err error) {
	var certs *auth.Certs
	if r.CertsDir != "" {
		if certs, err = auth.Load(r.CertsDir, auth.ClientName); err != nil {
			return nil, err
		}
	}
	return blob.OpenWith(certs)(ctx, location.Servers()[0].String())
}

// extend takes a backup, which is a full one the first time. Only client 0 calls it.
func (c *chain) extend(ctx context.Context) (link waybill.Link, err error) {
	c.extending.Lock()
	defer c.extending.Unlock()
	started := time.Now()
	err = persist(ctx, func() (err error) {
		link, err = c.db.Backup(ctx, c.url, waybill.BackupOptions{Span: &c.span})
		return err
	})
	if err != nil {
		return link, fmt.Errorf("take backup %d: %w", len(c.links), err)
	}
	c.links = append(c.links, link)
	c.taken = append(c.taken, Backup{Bytes: link.Bytes, Started: started, Seconds: rounded(time.Since(started).Seconds())})
	return link, nil
}

func (c *chain) remember(name string, at waybill.Timestamp) {
	c.moments = append(c.moments, moment{Name: name, At: at})
}

// finish takes the last backup, and adds random moments and the end to those to restore.
func (c *chain) finish(ctx context.Context, seed uint64) error {
	covered, err := team.Once(ctx, c.team, func() (waybill.Window, error) {
		last, err := c.extend(ctx)
		if err != nil {
			return waybill.Window{}, err
		}
		return waybill.Window{Start: c.links[0].End, End: last.End}, nil
	})
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range randomMoments {
		c.remember("a random moment", covered.Start+waybill.Timestamp(random.Uint64N(uint64(covered.End-covered.Start)+1)))
	}
	c.remember("the end", covered.End)
	return nil
}
