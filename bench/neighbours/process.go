package neighbours

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
)

// Command is the hidden command with which this program calls Serve.
const Command = "be-neighbour"

// Process is a neighbour in a process of its own, so that only the cluster is between it and the ledger.
type Process struct {
	cmd     *exec.Cmd
	asks    io.WriteCloser
	tallies *json.Decoder
}

// Start starts the neighbour on some cores. The caller must stop it.
func (n Neighbour) Start(ctx context.Context, cpus string) (*Process, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	described, _ := json.Marshal(n) // It always has a JSON form.
	p := &Process{cmd: exec.CommandContext(ctx, "taskset", "-c", cpus, program, Command, string(described))}
	p.cmd.Stderr = os.Stderr
	if p.asks, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	out, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.tallies = json.NewDecoder(out)
	return p, p.cmd.Start()
}

// Tally asks what the neighbour has done so far.
func (p *Process) Tally() (t Tally, err error) {
	if _, err = io.WriteString(p.asks, "\n"); err == nil {
		err = p.tallies.Decode(&t)
	}
	return t, err
}

// Stop ends the process.
func (p *Process) Stop() error { return errors.Join(p.asks.Close(), p.cmd.Wait()) }

// Serve is the process's own side. It answers each line of its input with a tally, until that ends.
func Serve(ctx context.Context, described string) error {
	var n Neighbour
	if err := json.Unmarshal([]byte(described), &n); err != nil {
		return err
	}
	tally, err := n.run(ctx)
	for asks := bufio.NewScanner(os.Stdin); err == nil && asks.Scan(); {
		err = json.NewEncoder(os.Stdout).Encode(tally())
	}
	return err
}
