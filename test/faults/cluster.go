package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/test/faults/node"
	"github.com/tallowmere/waybill/test/faults/proxy"
)

// patience bounds each wait for a healed cluster to do something.
const patience = 3 * time.Minute

// betweenZones is the delay each way.
const betweenZones = 750 * time.Microsecond

// cluster is nodes and a blob server, each a process behind a proxy.
type cluster struct {
	members   []*member
	network   *proxy.Network
	blob      *dev.Process
	blobProxy *proxy.Blob
	blobFront *http.Server
	backupURL string
	// operator's connections suffer no faults of their own.
	operator *waybill.DB
	spare    dev.SparePorts
	// putBack is set while a backup may have links that all disks have gone back from, which status must call a problem.
	putBack atomic.Bool
}

func (c *cluster) start(ctx context.Context, o options) error {
	c.network, c.spare.Next = proxy.NewNetwork(), o.port
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if err := c.startBlob(o, self); err != nil {
		return err
	}
	for i := range o.nodes {
		if err := c.addMember(o, self, i); err != nil {
			return err
		}
	}
	if o.zones > 0 {
		c.network.Slow(func(f proxy.Flow) bool { return betweenNodes(f) && int(f.From)%o.zones != int(f.To)%o.zones }, betweenZones)
	}
	for _, m := range c.members {
		m.Command = append(m.Command, "--join", strings.Join(c.endpoints(), ","))
		if err := errors.Join(m.change(func(*node.Conditions) {}), m.Start()); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := waybill.Init(ctx, c.endpoints()[:1]); err != nil {
		return errors.Join(err, c.crashed())
	}
	if c.operator, err = waybill.Open(ctx, c.endpoints()); err != nil {
		return err
	}
	return c.awaitHealth(ctx)
}

// ports returns a listener for a proxy, and n free addresses for the process behind it.
func (c *cluster) ports(n int) (front net.Listener, free []string, err error) {
	for range n {
		l, err := c.spare.Listen()
		if err != nil {
			return nil, nil, err
		}
		defer l.Close()
		free = append(free, l.Addr().String())
	}
	front, err = c.spare.Listen()
	return front, free, err
}

func (c *cluster) startBlob(o options, program string) error {
	front, free, err := c.ports(1)
	if err != nil {
		return err
	}
	if o.binary != "" {
		program = o.binary
	}
	c.blobProxy = proxy.NewBlob(free[0])
	c.blobFront = &http.Server{Handler: c.blobProxy, ReadHeaderTimeout: patience}
	go func() { _ = c.blobFront.Serve(front) }() // it ends with close
	c.backupURL = "s3://backups/faults?endpoint=http://" + front.Addr().String()
	c.blob = &dev.Process{
		Command: []string{program, "blob", "serve", "--dir", filepath.Join(o.dir, "blobs"), "--listen", free[0]},
		Log:     filepath.Join(o.dir, "blob.log"),
	}
	return c.blob.Start()
}

func (c *cluster) addMember(o options, self string, i int) error {
	front, free, err := c.ports(2)
	if err != nil {
		return err
	}
	m := &member{party: proxy.Party(i), address: front.Addr().String(), http: free[1], store: filepath.Join(o.dir, "store"+strconv.Itoa(i))}
	command := []string{o.binary, "start"}
	if o.binary == "" {
		command = []string{self, "node", "--party", strconv.Itoa(i), "--conditions", m.store + ".conditions", "--small=" + strconv.FormatBool(i%2 == 0 && !o.fullSize)}
	}
	if o.zones > 0 {
		m.zone = "zone" + strconv.Itoa(i%o.zones)
		command = append(command, "--zone", m.zone)
	}
	if o.drill != "" {
		command = append([]string{"env", "AWS_ACCESS_KEY_ID=" + m.accessKey(), "AWS_SECRET_ACCESS_KEY=unchecked"}, command...)
	}
	m.Process = &dev.Process{
		Command: append(command, "--store", m.store, "--listen", free[0], "--http", m.http, "--advertise", m.address),
		Log:     m.store + ".log",
	}
	c.network.Forward(front, m.party, free[0])
	c.members = append(c.members, m)
	return nil
}

func (c *cluster) endpoints() (all []string) {
	for _, m := range c.members {
		all = append(all, m.address)
	}
	return all
}

func (c *cluster) close() {
	if c.operator != nil {
		c.operator.Close()
	}
	for _, m := range c.members {
		m.Kill()
	}
	if c.blob != nil {
		c.blob.Kill()
		c.blobFront.Close()
	}
	c.network.Close()
	c.spare.Release()
}

// crashed returns an error if a process has ended by itself.
func (c *cluster) crashed() error {
	err := c.blob.Crashed()
	for _, m := range c.members {
		err = errors.Join(err, m.Crashed())
	}
	return err
}

// await repeats a check until it passes, a process crashes, or patience runs out.
func (c *cluster) await(ctx context.Context, what string, check func(context.Context) error) error {
	overdue := 15 * time.Second
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		try, cancel := context.WithTimeout(ctx, 30*time.Second)
		err := check(try)
		cancel()
		if err == nil {
			return nil
		}
		if stop := errors.Join(ctx.Err(), c.crashed()); stop != nil {
			return stop
		}
		if time.Since(began) > overdue {
			fmt.Fprintf(os.Stderr, "waited %v for %s: %v\n", overdue, what, err)
			overdue += 15 * time.Second
		}
		if time.Since(began) > patience {
			return fmt.Errorf("no progress: waited %v for %s: %w", patience, what, err)
		}
	}
}

// awaitHealth waits until `waybill status` would exit 0, and learns the nodes' numbers.
func (c *cluster) awaitHealth(ctx context.Context) error {
	return c.await(ctx, "a healthy status", func(ctx context.Context) error {
		status, err := c.operator.Status(ctx)
		if err != nil {
			return err
		}
		onlyPutBack := c.putBack.Load() && len(status.Problems) == 1 && strings.HasPrefix(status.Problems[0], "Disks have been put back, ")
		if !status.Healthy && !onlyPutBack || len(status.Nodes) != len(c.members) {
			return fmt.Errorf("%d nodes, and the problems %q", len(status.Nodes), status.Problems)
		}
		for _, m := range c.members {
			for _, n := range status.Nodes {
				if m.id == 0 && n.Address == m.address {
					m.id = n.ID
				}
			}
		}
		// Until an operator says so, nothing is collected after a stop of all nodes, and a short history would test nothing.
		if slices.ContainsFunc(status.Notes, func(note string) bool { return strings.Contains(note, "All nodes have been stopped") }) {
			_, err = c.operator.SetSetting(ctx, "ages_confirmed", "now")
		}
		return err
	})
}

// life returns how often a member has started over, once it answers.
func (c *cluster) life(ctx context.Context, m *member) (int, error) {
	nodes, err := c.operator.Nodes(ctx)
	for _, n := range nodes {
		if n.ID == m.id && n.Live {
			return n.Life, nil
		}
	}
	return 0, errors.Join(err, fmt.Errorf("%v does not answer", m))
}

// byID returns the member with a node number, or nil.
func (c *cluster) byID(id int) *member {
	for _, m := range c.members {
		if m.id == id {
			return m
		}
	}
	return nil
}
