package model

import (
	"testing"

	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) { short.Main(m, "TestNoHistoryBreaksAPromise", "TestEachRuleIsNeeded") }
