package dev

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Description is the content of cluster.json. Running a Command starts that process again.
type Description struct {
	Endpoints []string          `json:"endpoints"`
	BackupURL string            `json:"backup_url"`
	Blob      BlobDescription   `json:"blob"`
	Nodes     []NodeDescription `json:"nodes"`
}

// BlobDescription describes the blob server.
type BlobDescription struct {
	Dir     string   `json:"dir"`
	PID     int      `json:"pid"`
	Command []string `json:"command"`
}

// NodeDescription describes one node.
type NodeDescription struct {
	ID      int      `json:"id"`
	Address string   `json:"address"`
	HTTP    string   `json:"http"`
	PID     int      `json:"pid"`
	Store   string   `json:"store"`
	Command []string `json:"command"`
}

// Describe returns the cluster's addresses and processes.
func (c *Cluster) Describe() Description {
	d := Description{
		Endpoints: c.Endpoints(),
		BackupURL: c.BackupURL(),
		Blob:      BlobDescription{Dir: c.blobDir(), PID: c.Blob.PID(), Command: c.Blob.Command},
	}
	for _, n := range c.Nodes {
		d.Nodes = append(d.Nodes, NodeDescription{
			ID: n.ID, Address: n.Address, HTTP: n.HTTP, PID: n.PID(), Store: n.Store, Command: n.Command,
		})
	}
	return d
}

func (c *Cluster) descriptionFile() string { return filepath.Join(c.dir, "cluster.json") }

// publish renames the file into place, because scripts take its existence to mean "ready".
func (c *Cluster) publish() error {
	text, err := json.MarshalIndent(c.Describe(), "", "  ")
	if err != nil {
		return err
	}
	temporary := c.descriptionFile() + ".tmp"
	if err := os.WriteFile(temporary, append(text, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(temporary, c.descriptionFile())
}

func (c *Cluster) unpublish() error {
	if err := os.Remove(c.descriptionFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
