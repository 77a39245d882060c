package protocol

// Blanks has a range keep the periods of which it may show no state. An earlier replica would stop at such a state.
const Blanks Feature = V7
