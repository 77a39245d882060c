package policy

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Values holds every setting. Each is explained in [Values.settings].
type Values struct {
	History                time.Duration
	RangeSize              uint64
	BackupRate, ImportRate uint64
	RepairRate             uint64
	SplitLoad              uint64
	MergeAfter, DeadAfter  time.Duration
	DeadAfterSize          uint64
	CheckEvery             time.Duration
	AgesConfirmed          hlc.Timestamp
	AloneSince             hlc.Timestamp
	HedgedReads            bool
	QuickFailover          bool
	LeaseZones             []string
}

// Defaults returns the settings of a new cluster.
func Defaults() Values {
	return Values{
		History: 25 * time.Hour, RangeSize: 512 << 20, SplitLoad: 1000, MergeAfter: 10 * time.Minute, DeadAfter: 5 * time.Minute,
		BackupRate: 3 << 20, ImportRate: 1 << 20, RepairRate: 256 << 20, CheckEvery: 7 * 24 * time.Hour, DeadAfterSize: 16 << 30,
		HedgedReads: true, QuickFailover: true,
	}
}

type setting struct {
	name, meaning string
	value         interface {
		fmt.Stringer
		set(string) error
	}
}

func (v *Values) settings() []setting {
	return []setting{
		{"history", "How far back every key can be read", duration{&v.History, 2 * time.Second}},
		{"range_size", "The size on disk above which a range splits", size{&v.RangeSize, 64 << 10}},
		{"split_load", "The reads a second, or other requests of that cost, above which a range may split", number{&v.SplitLoad, 10}},
		{"merge_after", "How long two small neighbours must be quiet before they merge", duration{&v.MergeAfter, time.Second}},
		{"dead_after", "How long a node may be silent before its replicas are rebuilt elsewhere", duration{&v.DeadAfter, time.Second}},
		{"dead_after_size", "A node that holds more gets dead_after for each so many bytes, up to 30 minutes", size{&v.DeadAfterSize, 1 << 10}},
		{"backup_rate", "The bytes a second that backups read for each core of a node that is serving clients", size{&v.BackupRate, 64 << 10}},
		{"import_rate", "The bytes a second that imports and restores put among live rows for each core of a node that is serving clients", size{&v.ImportRate, 64 << 10}},
		{"repair_rate", "The compressed bytes a second that each node sends in copies of ranges", size{&v.RepairRate, 1 << 20}},
		{"check_every", "How often each node reads all its blocks, and each range's replicas are compared", duration{&v.CheckEvery, 10 * time.Second}},
		{hlc.AgesConfirmed, "When an operator last found the clocks, history and schedules right. No earlier jump or stop delays deletions", moment{&v.AgesConfirmed}},
		{"alone_since", "Since when a cluster that this one has taken over from gives no timestamps to its clients", moment{&v.AloneSince}},
		{"hedged_reads", "Whether a follower may answer a read whose holder is late", toggle{&v.HedgedReads}},
		{"quick_failover", "Whether followers replace a silent holder as soon as a request waits for it", toggle{&v.QuickFailover}},
		{LeaseZones, "The zones that should hold the leases, with commas between them", zones{&v.LeaseZones}},
	}
}

// With returns the values with a policy's settings on top. It skips those of other releases.
func (v Values) With(p *wire.Policy) Values {
	for _, s := range v.settings() {
		if text, ok := p.GetSettings()[s.name]; ok {
			_ = s.value.set(text)
		}
	}
	return v
}

// List describes every setting under a policy, with v as the defaults.
func (v Values) List(p *wire.Policy) (list []*api.Setting) {
	now, defaults := v.With(p), v.settings()
	for i, s := range now.settings() {
		list = append(list, &api.Setting{Name: s.name, Value: s.value.String(), DefaultValue: defaults[i].value.String(), Meaning: s.meaning})
	}
	return list
}

// Set checks a setting and puts it in the policy. The text "default" takes it out.
func Set(p *wire.Policy, name, text string) error {
	var names []string
	for _, s := range new(Values).settings() {
		if names = append(names, s.name); s.name != name {
			continue
		}
		if text == "default" {
			delete(p.Settings, name)
			return nil
		}
		if err := s.value.set(text); err != nil {
			return api.Errorf(api.Code_INVALID, "%s cannot be %q: %v", name, text, err)
		}
		if p.Settings == nil {
			p.Settings = map[string]string{}
		}
		p.Settings[name] = text
		return nil
	}
	return api.Errorf(api.Code_INVALID, "there is no setting %q; there are %s", name, strings.Join(names, ", "))
}

// longestDuration keeps sums of times far from overflow.
const longestDuration = 10 * 365 * 24 * time.Hour

type duration struct {
	to    *time.Duration
	least time.Duration
}

func (d duration) String() string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(d.to.String())
}

func (d duration) set(text string) error {
	value, err := time.ParseDuration(text)
	if err != nil || value < d.least || value > longestDuration {
		return fmt.Errorf("give a time from %v to ten years, such as 90s, 30m or 48h", d.least)
	}
	*d.to = value
	return nil
}

// moment is a time, or none.
type moment struct{ to *hlc.Timestamp }

func (m moment) String() string {
	if *m.to == 0 {
		return "never"
	}
	return hlc.Format(*m.to)
}

func (m moment) set(text string) error {
	if text == "never" {
		*m.to = 0
		return nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil || at.Year() < 1971 || at.Year() > 2200 {
		return errors.New("give now, never, or a time such as 2027-01-05T09:30:00Z")
	}
	*m.to = hlc.Timestamp(at.UnixNano())
	return nil
}

// SetAt is Set for what an operator has typed at a time.
func SetAt(p *wire.Policy, name, text string, now hlc.Timestamp) error {
	if (name == hlc.AgesConfirmed || name == "alone_since") && text == "now" {
		text = hlc.Format(now)
	}
	before := p.Settings[name]
	if err := Set(p, name, text); err != nil {
		return err
	}
	switch {
	case name == hlc.AgesConfirmed && (Values{}).With(p).AgesConfirmed > now:
		return api.Errorf(api.Code_INVALID, "%s cannot be %q, which is still to come: give now", name, text)
	case name == "history" && p.Settings[name] != before:
		p.HistorySet = now
	}
	return nil
}

type size struct {
	to    *uint64
	least uint64
}

func (s size) String() string {
	for i, unit := range []string{"GiB", "MiB", "KiB"} {
		if shift := 30 - 10*i; *s.to%(1<<shift) == 0 {
			return fmt.Sprint(*s.to>>shift, unit)
		}
	}
	return strconv.FormatUint(*s.to, 10)
}

func (s size) set(text string) error {
	value, err := humanize.ParseBytes(text)
	if err != nil || value < s.least || value > 1<<40 {
		return fmt.Errorf("give a size from %s to 1 TiB, such as 256MiB", humanize.IBytes(s.least))
	}
	*s.to = value
	return nil
}

type number struct {
	to    *uint64
	least uint64
}

func (n number) String() string { return strconv.FormatUint(*n.to, 10) }

func (n number) set(text string) error {
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil || value < n.least {
		return fmt.Errorf("give a whole number from %d to four billion", n.least)
	}
	*n.to = value
	return nil
}
