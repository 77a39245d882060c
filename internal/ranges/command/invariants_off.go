//go:build !invariants

package command

// checksInvariants is for the simulator. In a real cluster, a failed check would stop all replicas of a range at once.
const checksInvariants = false
