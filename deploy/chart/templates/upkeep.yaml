{{- $release := list "--release" .Release.Name }}
{{- if .Release.IsInstall }}
# Only an install founds a cluster, so that lost volumes never become an empty one in silence.
# It is no hook, since helm --wait would run that only once the nodes were ready.
{{ include "waybill.job" (dict "root" . "name" "init" "schedule" true "args" (list "init" "--if-needed" "--timeout" "1h")) }}
{{- end }}
---
{{ include "waybill.job" (dict "root" . "name" "shrink" "hook" "pre-upgrade,pre-rollback" "args" (concat (list "kubernetes" "shrink" "--keep" (include "waybill.pods" .)) $release)) }}
---
{{ include "waybill.job" (dict "root" . "name" "roll" "hook" "post-upgrade,post-rollback" "schedule" true "args" (concat (list "kubernetes" "roll") $release)) }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-upkeep
  labels: {{- include "waybill.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ .Release.Name }}-upkeep
  labels: {{- include "waybill.labels" . | nindent 4 }}
rules:
  - {apiGroups: [apps], resources: [statefulsets], verbs: [list]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  {{- $pods := splitList "," (include "waybill.pods" .) | toJson }}
  - {apiGroups: [""], resources: [pods], resourceNames: {{ $pods }}, verbs: [delete]}
  - {apiGroups: [""], resources: [pods/eviction], resourceNames: {{ $pods }}, verbs: [create]}
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    resourceNames: [{{ range splitList "," (include "waybill.pods" .) }}data-{{ . }}, {{ end }}]
    verbs: [delete]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ .Release.Name }}-upkeep
  labels: {{- include "waybill.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-upkeep}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-upkeep, namespace: {{ .Release.Namespace }}}
