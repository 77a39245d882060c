package console

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// The map has a lane for each node, and a column for each run of neighbouring ranges. A column leads
// to a map of its own ranges, so a page's size does not depend on how many there are.
const (
	maxColumns = 120
	// listedBusiest is how many ranges are listed when there are more than columns.
	listedBusiest = 20
	shades        = 5

	mapLeft, mapWidth = 90.0, 1000.0
	barsHeight        = 70.0
	lanesTop          = barsHeight + 10
	laneHeight        = 22.0
)

type rangeMap struct {
	From, To string
	Within   span.Span
	Silent   []uint32
	// Count leaves out the runs of keys that have no leaseholder, and Unheld counts those.
	Count, Unheld, PerColumn int
	Load, Peak               float64
	Bytes                    uint64

	Lanes               []*lane
	Columns             []column
	ColumnWidth, Height float64
	Listed              []*wire.RangeLoad
}

type lane struct {
	Node   uint32 // zero for keys without a leaseholder
	Leases int
	Y      float64
}

type column struct {
	Link, Title        string
	X, BarTop, BarSize float64
	Cells              []cell
	load               float64
}

// cell is the ranges of one column that one node serves.
type cell struct {
	Lane  *lane
	Class string
	load  float64
}

func (c *Console) ranges(r *http.Request) any {
	query := r.URL.Query()
	m := &rangeMap{From: query.Get("from"), To: query.Get("to")}
	if m.Within = keys.UserSpan(typedKey(m.From), typedKey(m.To)); m.Within.Empty() {
		return m
	}
	ranges, silent := c.leases(r.Context(), m.Within)
	m.Silent = silent
	m.addColumns(ranges, m.addLanes(ranges))
	m.scale()
	m.Listed = ranges
	if len(ranges) > maxColumns {
		m.Listed = busiest(ranges)
	}
	return m
}

// toType gives a bound as a form can hold it: quoted, unless it is plain text.
func toType(key []byte) string {
	bare := string(keys.Bare(key))
	if quoted := strconv.Quote(bare); quoted != `"`+bare+`"` {
		return quoted
	}
	return bare
}

// typedKey undoes toType.
func typedKey(text string) []byte {
	if bare, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		return []byte(bare)
	}
	return []byte(text)
}

// busiest returns the busiest ranges, and after them the first runs of keys that have no leaseholder.
func busiest(ranges []*wire.RangeLoad) []*wire.RangeLoad {
	var held, others []*wire.RangeLoad
	for _, r := range ranges {
		if unheld(r) {
			others = append(others, r)
		} else {
			held = append(held, r)
		}
	}
	slices.SortStableFunc(held, func(a, b *wire.RangeLoad) int { return cmp.Compare(b.RequestsPerS, a.RequestsPerS) })
	return slices.Concat(held[:min(len(held), listedBusiest)], others[:min(len(others), listedBusiest)])
}

func (m *rangeMap) addLanes(ranges []*wire.RangeLoad) map[uint32]*lane {
	lanes := map[uint32]*lane{}
	for _, r := range ranges {
		// A node that has replicas and no lease gets an empty lane.
		for _, node := range append([]uint32{r.Holder}, r.Replicas...) {
			if lanes[node] == nil {
				lanes[node] = &lane{Node: node}
			}
		}
		lanes[r.Holder].Leases++
		m.Load, m.Bytes = m.Load+float64(r.RequestsPerS), m.Bytes+r.Bytes
	}
	for i, node := range slices.Sorted(maps.Keys(lanes)) {
		lanes[node].Y = lanesTop + float64(i)*laneHeight
		m.Lanes = append(m.Lanes, lanes[node])
	}
	if nobody := lanes[0]; nobody != nil {
		m.Unheld = nobody.Leases
	}
	m.Count, m.Height = len(ranges)-m.Unheld, lanesTop+float64(len(lanes))*laneHeight
	return lanes
}

func (m *rangeMap) addColumns(ranges []*wire.RangeLoad, lanes map[uint32]*lane) {
	m.PerColumn = max((len(ranges)+maxColumns-1)/maxColumns, 1)
	for run := range slices.Chunk(ranges, m.PerColumn) {
		var col column
		loads := map[uint32]float64{}
		for _, r := range run {
			loads[r.Holder] += float64(r.RequestsPerS)
			col.load += float64(r.RequestsPerS)
		}
		for _, node := range slices.Sorted(maps.Keys(loads)) {
			col.Cells = append(col.Cells, cell{Lane: lanes[node], load: loads[node]})
		}
		from, to := run[0].Start, run[len(run)-1].End
		col.Link = "/ranges?" + url.Values{"from": {toType(from)}, "to": {toType(to)}}.Encode()
		col.Title = fmt.Sprintf("%s to %s: %s requests a second", showFrom(from), showTo(to), showRate(col.load))
		m.Columns, m.Peak = append(m.Columns, col), max(m.Peak, col.load)
	}
}

// scale places the columns and shades the cells. Loads are skewed, so shades go by the square root.
func (m *rangeMap) scale() {
	hottest := 1.0
	for _, col := range m.Columns {
		for _, c := range col.Cells {
			hottest = max(hottest, c.load)
		}
	}
	m.ColumnWidth = mapWidth / float64(max(len(m.Columns), 1))
	for i := range m.Columns {
		col := &m.Columns[i]
		col.X, col.BarSize = mapLeft+float64(i)*m.ColumnWidth, barsHeight*col.load/max(m.Peak, 1)
		col.BarTop = barsHeight - col.BarSize
		for j := range col.Cells {
			c := &col.Cells[j]
			if c.Class = fmt.Sprint("heat", math.Round(math.Sqrt(c.load/hottest)*(shades-1))); c.Lane.Node == 0 {
				c.Class = "failed"
			}
		}
	}
}
