package protocol

// Indexes lets ranges keep indexes. An earlier node would write rows without their entries, and delete all entries at its start.
const Indexes Feature = V7
