package console

import (
	"fmt"
	"html/template"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

const shownSpanCount = 3

// formats are the templates' functions. All return plain strings, which the templates escape.
func formats() template.FuncMap {
	return template.FuncMap{
		"bytes": humanize.IBytes, "time": hlc.Format, "second": showSecond, "rate": showRate, "load": func(l float32) string { return showRate(float64(l)) },
		"latency": showLatency, "age": showAge, "every": showInterval, "keys": showKeys,
		"from": showFrom, "to": showTo, "spans": showSpans, "nodes": showNodes, "count": showCount,
		"key": keys.Quote, "text": showText, "replicas": showReplicas, "clock": showClock, "lower": strings.ToLower,
		"percent": func(part, whole uint64) uint64 { return min(100*part/max(whole, 1), 100) },
		"px":      func(x float64) string { return strconv.FormatFloat(x, 'f', 1, 64) },
	}
}

func showCount(n any) (string, error) {
	i, err := strconv.ParseInt(fmt.Sprint(n), 10, 64)
	return humanize.Comma(i), err
}

// showSecond gives a time that names no commit, and so need not be exact.
func showSecond(t hlc.Timestamp) string { return hlc.Time(t).Format(time.DateTime) }

func showClock(t hlc.Timestamp) string { return hlc.Time(t).Format(time.TimeOnly) }

func showAge(d time.Duration) string {
	if d < 10*time.Second {
		return fmt.Sprintf("%.1fs", max(d, 0).Seconds())
	}
	return d.Round(time.Second).String()
}

// showInterval gives nanoseconds as they would be typed.
func showInterval(nanos int64) string {
	const day = 24 * time.Hour
	if d := time.Duration(nanos); d >= day && d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(time.Duration(nanos).String())
}

func showRate(perSecond float64) string {
	if perSecond < 10 {
		return humanize.Ftoa(math.Round(10*perSecond) / 10)
	}
	return humanize.Comma(int64(math.Round(perSecond)))
}

func showLatency(d time.Duration) string {
	if d == 0 {
		return "–"
	}
	return showMillis(millis(d)) + " ms"
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

func showMillis(ms float64) string {
	if ms >= 100 {
		return showRate(ms)
	}
	return strconv.FormatFloat(ms, 'g', 2, 64)
}

// showText gives a message or a description, which may have keys and the names of files in it.
func showText(v any) string { return keys.Unmask(fmt.Sprint(v)) }

func showFrom(key []byte) string { return showBound(key, "start") }

func showTo(key []byte) string { return showBound(key, "end") }

// showKeys gives a span of bare keys.
func showKeys(from, to []byte) string {
	return showFrom(keys.User(from)) + " to " + showTo(keys.User(to))
}

func showBound(key []byte, unbounded string) string {
	if len(keys.Bare(key)) == 0 {
		return unbounded
	}
	return keys.Quote(keys.Bare(key))
}

func showSpans(spans []*chainpb.Span) string {
	set := chainpb.Set(spans)
	if len(set) > shownSpanCount {
		return fmt.Sprintf("%s, and %d more spans", chain.Describe(set[:shownSpanCount]), len(set)-shownSpanCount)
	}
	return chain.Describe(set)
}

func showNodes(nodes []uint32) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(nodes), "[]"), " ", ", ")
}

func showReplicas(nodes, silent []uint32) string {
	shown := make([]string, len(nodes))
	for i, node := range nodes {
		if shown[i] = fmt.Sprint(node); slices.Contains(silent, node) {
			shown[i] += " (silent)"
		}
	}
	return strings.Join(shown, ", ")
}
