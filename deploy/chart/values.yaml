# The image that the Dockerfile builds, as REPOSITORY:TAG. Required.
image: ""
imagePullSecrets: []

# The values of zoneLabel on your machines. Each gets a StatefulSet. Required: use three.
zones: []
zoneLabel: topology.kubernetes.io/zone
nodesPerZone: 1

# Kubernetes refuses a change to these after the first install.
storage:
  size: 100Gi
  className: ""

# A node takes a quarter of its limit on memory for caches. A limit on CPU would stall it.
resources:
  requests: {cpu: "2", memory: 8Gi}
  limits: {memory: 8Gi}

# Give an issuer, or both secrets, or insecure.
tls:
  # A cert-manager issuer, as {name: ..., kind: Issuer}. Whoever can get its certificates can choose their role.
  issuer: {}
  # Secrets that hold a certificates directory, with the roles node and admin.
  nodeSecret: ""
  adminSecret: ""
  # Whoever reaches a node can then read and change all data.
  insecure: false

# A schedule is set if there is a URL. Emptying the URL does not remove it.
backup:
  url: ""
  every: 1h
  fullEvery: 168h
  keep: ""

# For the nodes, as in a container. The blob store's credentials go here.
env: []
envFrom: []
# The nodes' account, if they get those credentials by one.
serviceAccountName: ""
nodeSelector: {}
tolerations: []
