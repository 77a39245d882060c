package protocol

// Permits lets followers replace a silent holder before its support has run out. An earlier node would go on serving.
const Permits Feature = V7
