package protocol

// Hedges lets a follower answer a read whose holder is late. An earlier node would read below a write that a follower has shown.
const Hedges Feature = V7
