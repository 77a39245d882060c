package protocol

// SignedMarkers lets a chain promise that its cluster will sign its expiry. An earlier node would leave the marker unsigned.
const SignedMarkers Feature = V6
