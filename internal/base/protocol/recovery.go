package protocol

// Forfeits has each range keep the periods whose commits a recovery gave up. An earlier replica would stop at such a state.
const Forfeits Feature = V6
