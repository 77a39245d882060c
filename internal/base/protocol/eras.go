package protocol

// Eras has a range record when it was an empty standby, which keys it has mirrored, and a loss that a backup has found.
// An earlier node would stop at those fields.
const Eras Feature = V6
