package workload

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

const (
	minRanges  = 6
	maxHandles = 1000
	maxPurgers = 64
	// DefaultBackups is a full one and an incremental for each sixth of the duration but the last.
	DefaultBackups = 6
)

// The steps that a run can leave out.
const (
	StepAbort    = "abort"
	StepPurge    = "purge"
	StepCommit   = "commit"
	StepRestores = "restores"
)

// Config describes a run.
type Config struct {
	Mix       ledger.Mix
	Seed      uint64
	Shipments int
	Ranges    int
	// LoadByImport loads the first rows by imports instead of transactions.
	LoadByImport bool
	// Duration is the least time that traffic runs. It goes on until the events are over.
	Duration time.Duration
	// Rate is in requests a second, from all clients. Zero finds the highest within the latency limits.
	Rate float64
	// Then has more rates, for a quiet run to send in turn until the cluster falls behind.
	Then []float64
	// Handles is how many client handles this process sends traffic through. Zero means one.
	Handles int
	// Processes, if above one, has [RunLocal] deal the handles out to so many.
	Processes int
	// Faults says that client 0 has started the nodes, and can spare one.
	Faults bool
	// Quiet leaves out the imports, purge, backups, faults and restores. Skip names steps to leave out.
	Quiet bool
	Skip  []string
	// LeaseMoves is how many to ask for each second.
	LeaseMoves float64
	// Purgers is how many of the purge's transactions this client has under way. Zero means one.
	Purgers int
	// Probes is how many writes a second measure how long ranges are away.
	Probes float64
	// Reopen, if not zero, is the time into each rate's traffic at which all clients start again with new handles.
	Reopen time.Duration
	// Backups is how many to spread over the duration. Zero means [DefaultBackups].
	Backups int
	// BackupURL is where the run makes a directory for its chain. Quiet runs need none.
	BackupURL string
	// CertsDir, if set, has the certificate for a blob server with TLS.
	CertsDir string
	// Record names a file that keeps this client's record between runs, if it is not empty.
	Record string
	// Team places this process among the run's clients.
	Team team.Config
	// Timed, if set, is called as each rate's traffic begins, and what it returns once that has ended, even by an error.
	// Those figures have not passed the checks yet.
	Timed func() (ended func(Figures)) `json:"-"`
	// Logf is told of each step.
	Logf func(format string, args ...any) `json:"-"`
}

// DefaultRanges returns a number of ranges that suits a number of shipments.
func DefaultRanges(shipments int) int { return min(max(shipments/1000, 24), 240, shipments) }

// Validate refuses a run that cannot be made.
func (c Config) Validate() error {
	steps := []string{StepAbort, StepPurge, StepCommit, StepRestores}
	switch {
	case c.Shipments < minRanges || c.Shipments > ledger.MaxShipments:
		return api.Errorf(api.Code_INVALID, "--shipments must be between %d and %d", minRanges, ledger.MaxShipments)
	case c.Ranges < minRanges || c.Ranges > c.Shipments:
		return api.Errorf(api.Code_INVALID, "--ranges must be between %d and the number of shipments", minRanges)
	case max(c.Team.Size, c.Processes) > c.Shipments/minRanges:
		return api.Errorf(api.Code_INVALID, "each client needs at least %d shipments", minRanges)
	case c.Duration <= 0:
		return api.Errorf(api.Code_INVALID, "--duration must be positive")
	case !(c.LeaseMoves >= 0 && c.LeaseMoves <= 1e6):
		return api.Errorf(api.Code_INVALID, "--lease-moves must be between 0 and 1000000")
	case !(c.Probes >= 0 && c.Probes <= 1e5):
		return api.Errorf(api.Code_INVALID, "--probes must be between 0 and 100000")
	case c.Reopen < 0 || c.Reopen >= c.Duration:
		return api.Errorf(api.Code_INVALID, "--reopen-at must lie within --duration")
	case c.Handles < 0 || c.Handles > maxHandles:
		return api.Errorf(api.Code_INVALID, "--handles must be between 1 and %d", maxHandles)
	case c.Processes < 0 || c.Processes > max(c.Handles, 1):
		return api.Errorf(api.Code_INVALID, "--processes must be between 1 and the number of handles")
	case c.Purgers < 0 || c.Purgers > maxPurgers:
		return api.Errorf(api.Code_INVALID, "--purgers must be between 1 and %d", maxPurgers)
	case c.Backups < 0:
		return api.Errorf(api.Code_INVALID, "--backups must be positive")
	case len(c.Then) > 0 && !c.Quiet:
		return api.Errorf(api.Code_INVALID, "several rates need --quiet")
	case slices.ContainsFunc(c.Skip, func(step string) bool { return !slices.Contains(steps, step) }):
		return api.Errorf(api.Code_INVALID, "--skip takes any of %q", steps)
	case c.BackupURL != "":
		_, err := blob.ParseURL(c.BackupURL)
		return err
	default:
		return nil
	}
}

func (c Config) skips(step string) bool { return slices.Contains(c.Skip, step) }

// plan is what must be the same for all clients, beside their data, if they are to stay in step.
func (c Config) plan() string {
	return fmt.Sprintf("rates %v %v for %v, quiet %v, skipping %v", c.Rate, c.Then, c.Duration, c.Quiet, c.Skip)
}
