package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// ClientCommand is the hidden subcommand of "workload" that calls [RunClient] with its one argument.
const ClientCommand = "client"

// clientGrace is how long a client may take to end once the first has.
const clientGrace = 5 * time.Second

// orders is what the first client of a local run tells each of the others.
type orders struct {
	Config  Config
	Contact dev.Contact
}

// startClients deals a run's handles out to its processes, and starts all but the first. It leaves that one's part
// in config. Handles in one process share a heap and its collections, which those of separate programs do not.
func startClients(nodes dev.Config, contact dev.Contact, config *Config) (stop func() error, err error) {
	var clients []*dev.Process
	stop = func() (crashes error) {
		for _, p := range clients {
			crashes = errors.Join(crashes, p.Crashed())
			p.Stop(clientGrace)
		}
		return crashes
	}
	if config.Processes < 2 {
		return stop, nil
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	free.Close()
	config.Team.Address, config.Team.Size = free.Addr().String(), config.Processes
	handles := config.Handles
	for i := config.Processes - 1; ; i-- {
		if config.Team.Index, config.Handles = i, (handles+i)/config.Processes; i == 0 {
			return stop, nil
		}
		text, err := json.Marshal(orders{*config, contact})
		p := &dev.Process{
			Command: []string{nodes.Binary, "workload", ClientCommand, string(text)},
			Log:     filepath.Join(nodes.Dir, fmt.Sprintf("client-%d.log", i)),
		}
		if err == nil {
			err = p.Start()
		}
		if err != nil {
			return nil, errors.Join(err, stop())
		}
		clients = append(clients, p)
	}
}

// RunClient takes part in another process's [RunLocal], which gives the report.
func RunClient(ctx context.Context, given string, logf func(format string, args ...any)) error {
	var o orders
	if err := json.Unmarshal([]byte(given), &o); err != nil {
		return err
	}
	o.Config.Logf = logf
	_, err := Run(ctx, o.Contact.Open, o.Config)
	return err
}
