//go:build !replay

package sim

import "context"

const exact = false

var workerEnv = []string{"GOGC=800", "GORACE=atexit_sleep_ms=0"}

func collectGarbage(context.Context) {}
