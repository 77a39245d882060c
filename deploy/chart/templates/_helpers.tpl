{{/* The headless service's name, which stands for all nodes. */}}
{{- define "waybill.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "waybill.labels" -}}
app.kubernetes.io/name: waybill
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "waybill.nodeLabels" -}}
{{ include "waybill.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{/* The pods that the values ask for, with commas. */}}
{{- define "waybill.pods" -}}
{{- $pods := list }}
{{- range $zone := .Values.zones }}
{{- range $i := until (int $.Values.nodesPerZone) }}
{{- $pods = append $pods (printf "%s-%s-%d" $.Release.Name $zone $i) }}
{{- end }}
{{- end }}
{{- join "," $pods }}
{{- end }}

{{/* The service lists only pods that have an address, so init would not wait for the others unless some were named. */}}
{{- define "waybill.join" -}}
{{- range .Values.zones }}{{ $.Release.Name }}-{{ . }}-0.{{ include "waybill.domain" $ }}:7400,{{ end }}
{{- include "waybill.domain" . }}:7400
{{- end }}

{{/* The start of a pod's spec, up to its containers. Takes the root and a role. */}}
{{- define "waybill.pod" -}}
{{- $values := .root.Values -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
tolerations: {{ toJson $values.tolerations }}
{{- if not $values.tls.insecure }}
volumes:
  - name: certs
    secret:
      secretName: {{ get $values.tls (print .role "Secret") | default (printf "%s-%s" .root.Release.Name .role) | quote }}
      defaultMode: 0440
{{- end }}
{{- end }}

{{- define "waybill.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* A container that runs one command as an administrator. Takes the root, a name and args. */}}
{{- define "waybill.command" -}}
- name: {{ .name }}
  {{- include "waybill.container" .root | nindent 2 }}
  args: {{ toJson .args }}
  resources:
    requests: {cpu: 100m, memory: 256Mi}
    limits: {memory: 256Mi}
  env:
    - {name: WAYBILL_ENDPOINTS, value: "{{ include "waybill.domain" .root }}:7400"}
  {{- if not .root.Values.tls.insecure }}
    - {name: WAYBILL_CERTS_DIR, value: /certs}
  volumeMounts:
    - {name: certs, mountPath: /certs, readOnly: true}
  {{- end }}
{{- end }}

{{/* A job that runs a command, and then sets the backup schedule if asked to. Takes the root, a name, args, hook and schedule. */}}
{{- define "waybill.job" -}}
{{- $backup := .root.Values.backup -}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .root.Release.Name }}-{{ .name }}
  labels: {{- include "waybill.labels" .root | nindent 4 }}
  {{- with .hook }}
  annotations:
    helm.sh/hook: {{ . }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
  {{- end }}
spec:
  backoffLimit: 3
  template:
    metadata:
      labels: {{- include "waybill.labels" .root | nindent 8 }}
    spec:
      restartPolicy: Never
      serviceAccountName: {{ .root.Release.Name }}-upkeep
      {{- include "waybill.pod" (dict "root" .root "role" "admin") | nindent 6 }}
      {{- if and .schedule $backup.url }}
      initContainers: {{- include "waybill.command" . | nindent 8 }}
      {{- $args := list "backup" "schedule" "set" $backup.url "--every" $backup.every "--full-every" $backup.fullEvery }}
      {{- with $backup.keep }}{{ $args = concat $args (list "--keep" .) }}{{ end }}
      containers: {{- include "waybill.command" (dict "root" .root "name" "schedule" "args" $args) | nindent 8 }}
      {{- else }}
      containers: {{- include "waybill.command" . | nindent 8 }}
      {{- end }}
{{- end }}
