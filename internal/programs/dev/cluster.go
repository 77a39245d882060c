// Package dev runs a cluster of real processes on one machine: nodes and a blob server, all on
// loopback. The dev command, the workload and the fault tests use it.
//
// A [Cluster] never restarts anything by itself. It ends only processes that it started, and on
// Linux the kernel ends them if the program that holds the Cluster dies.
package dev

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

const (
	startLimit = 2 * time.Minute
	pollEvery  = 20 * time.Millisecond
	replicas   = 3
)

// Config describes a cluster.
type Config struct {
	// Binary is the waybill program.
	Binary string
	// Dir holds the stores, the blobs and the logs. If it has a cluster, that one is reopened.
	Dir   string
	Nodes int
	// Spares is how many more nodes get ports and commands, but are left for the caller to start. A cluster of one admits none.
	Spares int
	// Port is the first node's. Zero picks free ports.
	Port int
	// Partitionable routes the traffic between nodes through proxies, for [Cluster.CutOff].
	Partitionable bool
	// Delay is added to each round trip through those proxies, which clients use too.
	Delay time.Duration
	// Zones, if not zero, is how many the nodes are dealt to in turn.
	Zones int
	// CPUs pins the nodes to a list of cores such as "0-11", with taskset.
	CPUs string
	// MemoryCap, in bytes, is set as each node's limit on data, with prlimit. A node that needs more dies.
	MemoryCap int64
	// Cache is each node's --cache, if not the default.
	Cache string
	// Cold asks a workload to keep the tables out of the page cache. DiskDelay is added to each read that misses that, and
	// DiskReads, unless it is zero, caps them for each node and second.
	Cold      bool
	DiskDelay time.Duration
	DiskReads int
	// CertsDir turns on TLS for all processes. It holds a node's and an administrator's certificate.
	CertsDir string
}

// Cluster is a set of running processes. Its methods are safe for concurrent use.
type Cluster struct {
	// Nodes are in the order of their ports.
	Nodes, Spares []*Node
	Blob          *Process

	dir         string
	ports       ports
	blobAddress string
	access      access
	lock        io.Closer
	network     *network // nil unless partitionable
}

// Node is one node's process.
type Node struct {
	*Process
	// ID is the node's number in the cluster.
	ID int
	// Address is the one that the node advertises.
	Address string
	HTTP    string
	Store   string

	listen string
	access access
}

// Endpoints returns the nodes' advertised addresses.
func (c *Cluster) Endpoints() []string {
	endpoints := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		endpoints[i] = n.Address
	}
	return endpoints
}

// BackupURL returns a place on the cluster's blob server. It needs no AWS credentials.
func (c *Cluster) BackupURL() string {
	return "s3://" + bucket + "/dev?endpoint=" + c.access.url(c.blobAddress)
}

// ConsoleURL returns the first node's console.
func (c *Cluster) ConsoleURL() string { return c.access.url(c.Nodes[0].HTTP) }

// Open is [Contact.Open].
func (c *Cluster) Open(ctx context.Context) (*waybill.DB, error) { return c.Contact().Open(ctx) }

// CutOff holds all traffic between a node and the others until heal is called. Connections stay
// open and silent, as when a cable is pulled. One node can be cut off at a time.
func (c *Cluster) CutOff(n *Node) (heal func(), err error) {
	if c.network == nil {
		return nil, api.Errorf(api.Code_INVALID, "the cluster was not started as partitionable")
	}
	return c.network.cutOff(n)
}

// Shutdown asks every process to stop, kills those that take longer than grace, and closes c.
func (c *Cluster) Shutdown(grace time.Duration) {
	_ = c.unpublish() // the next start reports it, if it still fails
	var stopping sync.WaitGroup
	for _, p := range c.processes() {
		stopping.Go(func() { p.Stop(grace) })
	}
	stopping.Wait()
	if c.network != nil {
		c.network.close()
	}
	c.ports.release()
	c.lock.Close()
}

// Close kills every process and waits for them. The directory stays. Call it, or Shutdown, once.
func (c *Cluster) Close() { c.Shutdown(0) }

func (c *Cluster) processes() []*Process {
	processes := []*Process{c.Blob}
	for _, n := range slices.Concat(c.Nodes, c.Spares) {
		processes = append(processes, n.Process)
	}
	return processes
}
