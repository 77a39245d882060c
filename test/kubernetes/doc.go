// Package kubernetes installs the Helm chart on a real API server with its real controllers, and runs the pods' commands as processes.
// Its tests have the build tag kubernetes, and .ci/kubernetes runs them.
package kubernetes
