package wire

import "time"

// OwnIDTime is how long the outcome under a caller's own ID is kept, beyond that under a generated one.
const OwnIDTime = 24 * time.Hour
