package ingest

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tallowmere/waybill/internal/base/span"
)

// I8, I9.
func TestRulings(t *testing.T) {
	t.Parallel()
	someKeys := []span.Span{{}}
	staged, promised, fenced := &findings{}, &findings{promised: someKeys}, &findings{fenced: true}
	shown, forgotten := &findings{shown: 1, promised: someKeys, forgotten: someKeys}, &findings{promised: someKeys, forgotten: someKeys}
	for name, test := range map[string]struct {
		evidence
		want ruling
	}{
		"undecided":                        {evidence{}, goOn},
		"undecided, in another run":        {evidence{otherRun: true}, giveUp},
		"undecided, after a loss":          {evidence{lost: true}, giveUp},
		"held":                             {evidence{ranges: staged}, goOn},
		"held, but promised":               {evidence{ranges: promised}, giveUp},
		"held, but fenced":                 {evidence{ranges: fenced}, giveUp},
		"decided":                          {evidence{decided: true}, goOn},
		"decided, and promised":            {evidence{decided: true, ranges: promised}, goOn},
		"decided in another run":           {evidence{decided: true, otherRun: true}, askRanges},
		"decided in another run, shown":    {evidence{decided: true, otherRun: true, ranges: shown}, goOn},
		"decided in another run, promised": {evidence{decided: true, otherRun: true, ranges: promised}, giveUp},
		"decided in another run, dropped":  {evidence{decided: true, otherRun: true, ranges: forgotten}, inPart},
		"confirmed in another run":         {evidence{decided: true, confirmed: true, otherRun: true}, goOn},
		"decided before a loss":            {evidence{decided: true, lost: true}, askRanges},
		"confirmed before a loss":          {evidence{decided: true, confirmed: true, lost: true}, askRanges},
		"decided before a loss, shown":     {evidence{decided: true, lost: true, ranges: shown}, goOn},
		"decided before a loss, promised":  {evidence{decided: true, lost: true, ranges: promised}, giveUp},
		"decided before a loss, fenced":    {evidence{decided: true, lost: true, ranges: fenced}, giveUp},
		"decided before a loss, dropped":   {evidence{decided: true, lost: true, ranges: forgotten}, inPart},
	} {
		assert.Equal(t, test.want, test.rule(), name)
	}
}
