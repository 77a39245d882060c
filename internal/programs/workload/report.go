package workload

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// Report is what a run did and found.
type Report struct {
	Violations int `json:"violations"`
	// Findings describes the first violations.
	Findings []string `json:"findings,omitempty"`
	// BrokenOff is the error that ended the run before its checks did.
	BrokenOff string `json:"broken_off,omitempty"`
	// Unchecked has the last figures of a run that was broken off. If that was during the traffic, they are one client's.
	Unchecked *Figures `json:"unchecked,omitempty"`
	// Figures is nil for a run with a violation or an error.
	*Figures
	// Earlier has the figures of the rates before the last, if the run had several.
	Earlier []Figures `json:"earlier_rates,omitempty"`
	// FirstSecond is that of the new client handles, before the timed run. A search for the highest rate has none.
	FirstSecond *Service `json:"first_second,omitempty"`

	LeaseMoves        int64   `json:"lease_moves"`
	LeaseMovesFailed  int64   `json:"lease_moves_failed"`
	LeaseMovesRefused int64   `json:"lease_moves_refused"`
	ImportsAborted    int     `json:"imports_aborted"`
	ImportsCommitted  int     `json:"imports_committed"`
	RowsPurged        int     `json:"rows_purged"`
	Backups           int     `json:"backups"`
	NodesKilled       int     `json:"nodes_killed"`
	NodesCutOff       int     `json:"nodes_cut_off"`
	DisturbedSeconds  float64 `json:"disturbed_s"`
	UnknownsSettled   int     `json:"unknown_outcomes_settled"`

	SplitSeconds  float64  `json:"split_s,omitempty"`
	LoadSeconds   float64  `json:"load_s,omitempty"`
	AbortedImport *Import  `json:"aborted_import,omitempty"`
	Links         []Backup `json:"links,omitempty"`
	// Phases has the steps of the run in the order in which they began. Those during the traffic overlap it.
	Phases []Phase `json:"phases,omitempty"`

	RestoresChecked int       `json:"restores_checked"`
	Restores        []Restore `json:"restores,omitempty"`
	RowsCompared    int64     `json:"rows_compared"`

	Seed      uint64 `json:"seed,string"`
	Mix       string `json:"mix"`
	Shipments int    `json:"shipments"`
	Ranges    int    `json:"ranges"`
	Prefix    string `json:"prefix"`
	Clients   int    `json:"clients"`
}

// Figures is the speed of a run. No second is left out, except where a field says so.
type Figures struct {
	RowOpsPerSecond     float64   `json:"row_ops_per_s"`
	RowOpsPerCoreSecond float64   `json:"row_ops_per_core_s"`
	RequestsPerSecond   float64   `json:"requests_per_s"`
	OfferedPerSecond    float64   `json:"offered_per_s"`
	Seconds             float64   `json:"duration_s"`
	Started             time.Time `json:"started"`
	LeaseMovesPerSecond float64   `json:"lease_moves_per_s"`
	WithinLimits        bool      `json:"within_limits"`
	Service
	// Disturbed covers the requests around a killed or cut-off node, and Calm the others. Both are nil if there was no fault.
	Disturbed *Service `json:"disturbed,omitempty"`
	Calm      *Service `json:"calm,omitempty"`
	// Slowest has each second's longest wait, which shows when a tail arose.
	Slowest  []float64 `json:"slowest_ms_by_second"`
	BySecond BySecond  `json:"by_second"`
	Probes   *Probes   `json:"probes,omitempty"`

	NodeCPUSeconds   float64  `json:"node_cpu_s"`
	ClientCPUSeconds float64  `json:"client_cpu_s"`
	BlobCPUSeconds   *float64 `json:"blob_cpu_s,omitempty"`
	// ByClient says how much room each client process had.
	ByClient []Room `json:"by_client,omitempty"`
}

// BySecond has a figure for each second, about the requests that fell due in it. The percentiles are
// rounded up, by an eighth at most.
type BySecond struct {
	RowOps  []int64   `json:"row_ops"`
	Misses  []int64   `json:"misses"`
	ReadP50 []float64 `json:"read_p50_ms"`
	ReadP99 []float64 `json:"read_p99_ms"`
	TxnP99  []float64 `json:"txn_p99_ms"`
}

func (b *BySecond) add(s *ledger.Second) {
	b.RowOps, b.Misses = append(b.RowOps, s.RowOps), append(b.Misses, s.Misses)
	b.ReadP50, b.ReadP99 = append(b.ReadP50, ms(s.Reads.Percentile(50))), append(b.ReadP99, ms(s.Reads.Percentile(99)))
	b.TxnP99 = append(b.TxnP99, ms(s.Txns.Percentile(99)))
}

// Import is the size of the aborted import, how long until it was held, and how long the abort took.
type Import struct {
	Rows         uint64  `json:"rows"`
	Seconds      float64 `json:"duration_s"`
	AbortSeconds float64 `json:"abort_s"`
}

// Backup is one link of the run's chain.
type Backup struct {
	Bytes   uint64    `json:"bytes"`
	Started time.Time `json:"started"`
	Seconds float64   `json:"duration_s"`
}

// Service is how some requests fared. Latencies are in milliseconds.
type Service struct {
	Requests  int64   `json:"requests"`
	Misses    int64   `json:"misses"`
	FirstMiss string  `json:"first_miss,omitempty"`
	ReadP50   float64 `json:"read_p50_ms"`
	ReadP99   float64 `json:"read_p99_ms"`
	ReadP999  float64 `json:"read_p999_ms"`
	ReadMax   float64 `json:"read_max_ms"`
	TxnP50    float64 `json:"txn_p50_ms"`
	TxnP99    float64 `json:"txn_p99_ms"`
	TxnP999   float64 `json:"txn_p999_ms"`
	TxnMax    float64 `json:"txn_max_ms"`
}

// Restore is one restore whose rows were all compared.
type Restore struct {
	Moment  string            `json:"moment"`
	AsOf    waybill.Timestamp `json:"as_of"`
	Rows    int64             `json:"rows"`
	Seconds float64           `json:"duration_s"`
}

// merged returns client 0's report, with every client's violations.
func merged(reports []Report) Report {
	sum := reports[0]
	for _, r := range reports[1:] {
		sum.Violations, sum.Findings = sum.Violations+r.Violations, append(sum.Findings, r.Findings...)
	}
	if sum.Violations > 0 {
		sum.Figures, sum.Earlier = nil, nil
	}
	return sum
}

func (r *Report) measured(rate float64, started time.Time, result ledger.Result, cpu cpuSeconds) {
	whole := result.Whole()
	seconds, rowOps := result.Duration.Seconds(), float64(whole.RowOps)
	r.Figures = &Figures{
		RowOpsPerSecond:     math.Round(rowOps / seconds),
		RowOpsPerCoreSecond: math.Round(rowOps / cmp.Or(cpu.nodes, math.Inf(1))),
		RequestsPerSecond:   math.Round(float64(whole.Requests) / seconds),
		OfferedPerSecond:    math.Round(rate),
		Seconds:             rounded(seconds),
		Started:             started,
		LeaseMovesPerSecond: math.Round(float64(r.LeaseMoves) / seconds),
		WithinLimits:        whole.WithinLimits(),
		Service:             service(whole),
		NodeCPUSeconds:      rounded(cpu.nodes),
		ClientCPUSeconds:    rounded(cpu.client),
		BlobCPUSeconds:      cpu.blob,
	}
	for _, second := range result.Seconds {
		r.Slowest = append(r.Slowest, ms(second.Slowest))
		r.BySecond.add(second)
	}
	if r.DisturbedSeconds = rounded(r.DisturbedSeconds); r.DisturbedSeconds > 0 {
		r.Disturbed, r.Calm = new(service(result.Disturbed)), new(service(result.Calm))
	}
}

func service(t *ledger.Tally) Service {
	s := Service{
		Requests: t.Requests, Misses: t.Misses,
		ReadP50: ms(t.Read(50)), ReadP99: ms(t.Read(99)), ReadP999: ms(t.Read(99.9)), ReadMax: ms(t.Read(100)),
		TxnP50: ms(t.Txn(50)), TxnP99: ms(t.Txn(99)), TxnP999: ms(t.Txn(99.9)), TxnMax: ms(t.Txn(100)),
	}
	if t.FirstMiss != nil {
		s.FirstMiss = t.FirstMiss.Error()
	}
	return s
}

func ms(d time.Duration) float64 { return rounded(d.Seconds() * 1000) }

func rounded(x float64) float64 { return math.Round(x*100) / 100 }

// String returns the report for people to read.
func (r Report) String() string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	line := func(label, format string, args ...any) { fmt.Fprintf(columns, label+"\t"+format+"\n", args...) }
	line("Run", "seed %d, %s mix, %d shipments in %d ranges", r.Seed, r.Mix, r.Shipments, r.Ranges)
	if r.FirstSecond != nil && r.Figures != nil {
		line("First second", "%v", r.FirstSecond)
	}
	for _, earlier := range r.Earlier {
		earlier.describe(line)
	}
	if r.Figures != nil {
		r.describe(line)
	}
	if r.Backups > 0 || r.LeaseMoves > 0 {
		line("Events", "%d lease moves, %d import aborted, %d committed, %d events purged, %d backups",
			r.LeaseMoves, r.ImportsAborted, r.ImportsCommitted, r.RowsPurged, r.Backups)
	}
	if r.DisturbedSeconds > 0 {
		line("Faults", "%d node killed and restarted, %d cut off and healed; %.0f s in all", r.NodesKilled, r.NodesCutOff, r.DisturbedSeconds)
	}
	if r.BrokenOff == "" {
		line("Checked", "every answer, and %d rows in scans and in %d restores", r.RowsCompared, r.RestoresChecked)
	} else {
		line("Broken off", "%s", r.BrokenOff)
	}
	if r.Unchecked != nil {
		line("Unchecked", "%.0f s of traffic: %v", r.Unchecked.Seconds, r.Unchecked.Service)
	}
	line("Violations", "%d", r.Violations)
	for _, finding := range r.Findings {
		line("", "%s", finding)
	}
	columns.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}

func (f *Figures) describe(line func(label, format string, args ...any)) {
	line("Traffic", "%.0f requests/s for %.0f s: %.0f row operations/s, %.0f per node core-second",
		f.RequestsPerSecond, f.Seconds, f.RowOpsPerSecond, f.RowOpsPerCoreSecond)
	line("Latency", "%v", f.Service)
	if !f.WithinLimits {
		line("", "over the p99 limits of %v and %v", ledger.ReadLimit, ledger.TxnLimit)
	}
	if f.Disturbed != nil {
		line("In faults", "%v", f.Disturbed)
		line("When calm", "%v", f.Calm)
	}
	if f.Probes != nil {
		line("Probes", "%d, of which %d failed; the longest waited %.0f ms", f.Probes.Count, f.Probes.Failed, f.Probes.Max)
	}
	blob := ""
	if f.BlobCPUSeconds != nil {
		blob = fmt.Sprintf(", blob server %.1f s", *f.BlobCPUSeconds)
	}
	line("CPU", "nodes %.1f s, clients %.1f s%s", f.NodeCPUSeconds, f.ClientCPUSeconds, blob)
	if warning := shortOfRoom(f.ByClient); warning != "" {
		line("", "%s", warning)
	}
}

func (s Service) String() string {
	text := fmt.Sprintf("reads p99 %.1f ms, p99.9 %.1f ms; transactions p99 %.1f ms, p99.9 %.1f ms; %d failed",
		s.ReadP99, s.ReadP999, s.TxnP99, s.TxnP999, s.Misses)
	if s.FirstMiss != "" {
		text += " (" + s.FirstMiss + ")"
	}
	return text
}
