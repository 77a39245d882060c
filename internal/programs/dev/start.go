package dev

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// Start returns once the cluster serves with all its replicas and Dir/cluster.json describes it.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := plan(config)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return nil, err
	}
	if err := awaitRelease(ctx, func() (err error) {
		c.lock, err = vfs.Default.Lock(filepath.Join(c.dir, "dev.lock"))
		return err
	}); err != nil {
		return nil, api.Errorf(api.Code_REFUSED, "cannot lock %s (%v); is another cluster running in it?", c.dir, err)
	}
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	if err := c.start(ctx, config); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, config Config) (err error) {
	if err := c.unpublish(); err != nil {
		return err
	}
	if err := c.checkFit(ctx); err != nil {
		return err
	}
	c.leaveOutDecommissioned()
	if config.Partitionable {
		if c.network, err = startNetwork(c.Nodes, config.Delay); err != nil {
			return err
		}
	}
	// A process that ends now is the cause of whatever fails next.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	launch := func(p *Process) error {
		if err := p.Start(); err != nil {
			return err
		}
		go p.reportExit(ctx, cancel)
		return nil
	}
	if err := c.bringUp(ctx, launch); err != nil {
		if exit, ok := errors.AsType[*exitError](context.Cause(ctx)); ok {
			return exit
		}
		return fmt.Errorf("the cluster in %s did not come up: %w", c.dir, err)
	}
	return c.publish()
}

// checkFit refuses to leave out nodes that the directory has, or to start on a port in use.
func (c *Cluster) checkFit(ctx context.Context) error {
	if _, err := os.Stat(storeDir(c.dir, len(c.Nodes))); err == nil {
		return api.Errorf(api.Code_REFUSED, "%s holds a cluster of more than %d nodes; start them all, or use another directory", c.dir, len(c.Nodes))
	}
	addresses := []string{c.blobAddress}
	for _, n := range c.Nodes {
		addresses = append(addresses, n.listen, n.HTTP)
	}
	for _, address := range addresses {
		if err := awaitRelease(ctx, func() error { return checkFree(address) }); err != nil {
			return api.Errorf(api.Code_REFUSED, "%v; stop what uses that port, or choose another --port", err)
		}
	}
	return nil
}

func (c *Cluster) bringUp(ctx context.Context, launch func(*Process) error) error {
	if err := launch(c.Blob); err != nil {
		return err
	}
	if err := c.launchNodes(ctx, launch); err != nil {
		return err
	}
	for _, n := range c.Nodes {
		if err := n.AwaitReady(ctx); err != nil {
			return err
		}
	}
	db, err := c.Open(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	return poll(ctx, func() error {
		return errors.Join(c.learnIDs(ctx, db), c.checkReplicas(ctx, db), c.access.checkAnswers(ctx, c.blobAddress+"/"+bucket))
	})
}

// launchNodes starts the nodes, and founds the cluster the first time.
func (c *Cluster) launchNodes(ctx context.Context, launch func(*Process) error) error {
	marker := filepath.Join(c.dir, "initialised")
	_, err := os.Stat(marker)
	unfounded := errors.Is(err, fs.ErrNotExist)
	brandNew := unfounded && !slices.ContainsFunc(c.Nodes, func(n *Node) bool {
		_, err := os.Stat(n.Store)
		return !errors.Is(err, fs.ErrNotExist)
	})
	options := []waybill.Option{waybill.WithTLS(c.access.tls)}
	if brandNew {
		options = append(options, waybill.AssumeNew())
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for _, n := range c.Nodes {
			if err := launch(n.Process); err != nil {
				return err
			}
			// Nodes are numbered as they join, so one at a time gives numbers in the order of the ports.
			if brandNew {
				if err := n.AwaitReady(ctx); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if unfounded {
		group.Go(func() error {
			if _, err := waybill.Init(ctx, []string{c.Nodes[0].listen}, options...); err != nil && !errors.Is(err, waybill.ErrRefused) {
				return err
			}
			return os.WriteFile(marker, nil, 0o600)
		})
	}
	return group.Wait()
}

func (c *Cluster) learnIDs(ctx context.Context, db *waybill.DB) error {
	members, err := db.Nodes(ctx)
	if err != nil {
		return err
	}
	for _, n := range c.Nodes {
		i := slices.IndexFunc(members, func(m waybill.Node) bool { return m.Address == n.Address && m.Live })
		if i < 0 {
			return fmt.Errorf("the node at %s has not joined", n.Address)
		}
		n.ID = members[i].ID
	}
	return nil
}

func (c *Cluster) checkReplicas(ctx context.Context, db *waybill.DB) error {
	for r, err := range db.Ranges(ctx, waybill.Span{}) {
		if err != nil {
			return err
		}
		if r.Leaseholder == 0 || len(r.Replicas) < min(replicas, len(c.Nodes)) {
			return fmt.Errorf("range %d has the replicas %v and the leaseholder %d", r.ID, r.Replicas, r.Leaseholder)
		}
	}
	return nil
}

// AwaitReady returns once the node serves.
func (n *Node) AwaitReady(ctx context.Context) error {
	return poll(ctx, func() error { return n.access.checkAnswers(ctx, n.HTTP+"/ready") })
}

// awaitRelease lets the processes of a cluster that was just killed give up what take needs.
func awaitRelease(ctx context.Context, take func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return poll(ctx, take)
}

// poll repeats check until it passes, and returns its last error if ctx ends first.
func poll(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if !pace.Sleep(ctx, pollEvery) {
			return err
		}
	}
}
