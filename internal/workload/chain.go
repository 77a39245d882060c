package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/auth"
	"github.com/tallowmere/waybill/internal/blob"
)

const randomMoments = 2

// chain is the run's backups, and the moments in them that are to be restored.
type chain struct {
	db   *waybill.DB
	url  string
	span waybill.Span

	extending sync.Mutex // held during a backup, since two would race for the same link
	links     []waybill.Link

	moments []moment
}

type moment struct {
	name string
	at   waybill.Timestamp
}

// newChain checks that the blob server answers, before the run has changed anything.
func newChain(ctx context.Context, r *run, name string) (*chain, error) {
	location, err := blob.ParseURL(r.BackupURL)
	if err != nil {
		return nil, err
	}
	location.Path = location.Key(name)
	var certs *auth.Certs
	if r.CertsDir != "" {
		if certs, err = auth.Load(r.CertsDir, auth.ClientName); err != nil {
			return nil, err
		}
	}
	store, err := blob.OpenWith(certs)(ctx, location.String())
	if err != nil {
		return nil, err
	}
	for _, err := range store.List(ctx, "") {
		if err != nil {
			return nil, err
		}
	}
	return &chain{db: r.db, url: location.String(), span: r.span}, nil
}

// extend takes a backup, which is a full one the first time.
func (c *chain) extend(ctx context.Context) (link waybill.Link, err error) {
	c.extending.Lock()
	defer c.extending.Unlock()
	err = persist(ctx, func() (err error) {
		link, err = c.db.Backup(ctx, c.url, waybill.BackupOptions{Span: &c.span})
		return err
	})
	if err != nil {
		return link, fmt.Errorf("take backup %d: %w", len(c.links), err)
	}
	c.links = append(c.links, link)
	return link, nil
}

func (c *chain) remember(name string, at waybill.Timestamp) {
	c.moments = append(c.moments, moment{name: name, at: at})
}

// finish takes the last backup, and adds random moments and the end to those to restore.
func (c *chain) finish(ctx context.Context, seed uint64) error {
	last, err := c.extend(ctx)
	if err != nil {
		return err
	}
	random, first := rand.New(rand.NewPCG(seed, 0)), c.links[0].End
	for range randomMoments {
		c.remember("a random moment", first+waybill.Timestamp(random.Uint64N(uint64(last.End-first)+1)))
	}
	c.remember("the end", last.End)
	return nil
}
