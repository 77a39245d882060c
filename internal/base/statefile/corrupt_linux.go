package statefile

import "syscall"

// errCorrupt is how XFS, ext4 and Btrfs say that their record of a file makes no sense.
const errCorrupt = syscall.EUCLEAN
