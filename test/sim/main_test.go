package sim

import (
	"log"
	"testing"

	"github.com/tallowmere/waybill/test/sim/parts"
)

func TestMain(m *testing.M) {
	if err := parts.Choose(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
