//go:build !linux && !darwin

package uptime

import "time"

func suspended() time.Duration { return 0 }
