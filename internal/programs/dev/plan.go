package dev

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"

	"github.com/tallowmere/waybill/api"
)

const (
	bucket = "backups"
	// minPortBlock keeps every port of up to 30 nodes within a hundred of the first.
	minPortBlock = 30
	maxPort      = 65535
)

// ports lays out a cluster's ports in blocks: the nodes' own, their HTTP servers, and what the nodes
// listen on behind proxies. The blob server's comes last.
type ports struct {
	first, nodes int
	// claims keep other clusters from picking the same free ports.
	claims []io.Closer
}

// claim binds, by UDP, the first port of each hundred that the cluster uses. A check of the TCP ports would
// miss those of a node that has yet to start, or is down.
func (p *ports) claim() error {
	for port := p.first; port <= p.port(blobBlock, 0); port += 100 {
		claim, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return err
		}
		p.claims = append(p.claims, claim)
	}
	return nil
}

func (p *ports) release() {
	for _, claim := range p.claims {
		claim.Close()
	}
}

func (p *ports) port(block, i int) int { return p.first + block*max(p.nodes, minPortBlock) + i }

func (p *ports) address(block, i int) string { return fmt.Sprintf("127.0.0.1:%d", p.port(block, i)) }

const (
	nodeBlock = iota
	httpBlock
	proxiedBlock
	blobBlock
)

// anyHundred looks below the ports that systems hand to outgoing connections, one of which could
// otherwise take the port of a node while it is down.
func anyHundred() int { return 10_000 + 100*rand.IntN(100) }

func freePorts(nodes int) (ports, error) {
	var err error
	for range 100 {
		p := ports{first: anyHundred(), nodes: nodes}
		err = errors.Join(p.claim(), checkFree(p.address(blobBlock, 0)))
		for i := range blobBlock * nodes {
			err = errors.Join(err, checkFree(p.address(i/nodes, i%nodes)))
		}
		if err == nil {
			return p, nil
		}
		p.release()
	}
	return ports{}, fmt.Errorf("find free ports: %w", err)
}

func checkFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// Validate refuses a number of nodes or a port that cannot work.
func (c Config) Validate() error {
	switch room := (&ports{nodes: c.Nodes}).port(blobBlock, 0); {
	case c.Nodes < 1 || c.Nodes > 1000:
		return api.Errorf(api.Code_INVALID, "--nodes must be between 1 and 1000")
	case c.Port < 0 || c.Port > maxPort-room:
		return api.Errorf(api.Code_INVALID, "--port must be between 1 and %d, or 0 for any", maxPort-room)
	default:
		return nil
	}
}

func choosePorts(config Config) (ports, error) {
	if err := config.Validate(); err != nil {
		return ports{}, err
	}
	if config.Port == 0 {
		return freePorts(config.Nodes)
	}
	return ports{first: config.Port, nodes: config.Nodes}, nil
}

// plan works out every address and command, and starts nothing.
func plan(config Config) (*Cluster, error) {
	started := config.Nodes
	config.Nodes += config.Spares
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return nil, err
	}
	access, err := newAccess(config.CertsDir)
	if err != nil {
		return nil, err
	}
	p, err := choosePorts(config)
	if err != nil {
		return nil, err
	}
	c := &Cluster{dir: dir, ports: p, blobAddress: p.address(blobBlock, 0), access: access}
	c.Blob = &Process{
		Command: append([]string{config.Binary, "blob", "serve", "--dir", c.blobDir(), "--listen", c.blobAddress}, c.access.flags...),
		Log:     c.blobDir() + ".log",
	}
	for i := range config.Nodes {
		n := &Node{Address: p.address(nodeBlock, i), HTTP: p.address(httpBlock, i), Store: storeDir(dir, i), access: c.access}
		if n.listen = n.Address; config.Partitionable {
			n.listen = p.address(proxiedBlock, i)
		}
		c.Nodes = append(c.Nodes, n)
	}
	join := strings.Join(c.Endpoints()[:min(replicas, started)], ",")
	for i, n := range c.Nodes {
		n.Process = &Process{Command: n.command(config, join), Log: n.Store + ".log"}
		if config.Zones > 0 {
			n.Command = append(n.Command, "--zone", fmt.Sprint("zone", i%config.Zones+1))
		}
	}
	c.Nodes, c.Spares = c.Nodes[:started:started], c.Nodes[started:]
	return c, nil
}

func (n *Node) command(config Config, join string) []string {
	var command []string
	if config.CPUs != "" {
		command = []string{"taskset", "-c", config.CPUs}
	}
	if config.MemoryCap != 0 {
		// Each thread's stack counts in full, used or not. Go keeps its goroutines' elsewhere.
		command = append(command, "prlimit", "--stack=1048576", fmt.Sprintf("--data=%d", config.MemoryCap))
	}
	command = append(command, config.Binary, "start", "--store", n.Store, "--listen", n.listen, "--http", n.HTTP, "--join", join)
	if n.listen != n.Address {
		command = append(command, "--advertise", n.Address)
	}
	if config.Cache != "" {
		command = append(command, "--cache", config.Cache)
	}
	if config.DiskDelay != 0 || config.DiskReads != 0 {
		command = append(command, "--disk-delay", config.DiskDelay.String(), "--disk-reads", fmt.Sprint(config.DiskReads))
	}
	return append(command, n.access.flags...)
}

func storeDir(dir string, i int) string { return filepath.Join(dir, fmt.Sprintf("node%d", i+1)) }

func (c *Cluster) blobDir() string { return filepath.Join(c.dir, "blob") }
