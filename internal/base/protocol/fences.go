package protocol

// Fences has a primary stop its writes for a standby, and a standby ask before it takes over. An earlier node would take
// writes, or promote unasked.
const Fences Feature = V7
