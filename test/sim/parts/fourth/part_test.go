package fourth

import (
	"testing"

	_ "github.com/tallowmere/waybill/test/sim" // A cached result depends on all that this imports.
	"github.com/tallowmere/waybill/test/sim/parts"
)

func TestPart(t *testing.T) { parts.Run(t, 4) }
