{{- $tls := .Values.tls }}
{{- $ways := compact (list $tls.issuer (or $tls.nodeSecret $tls.adminSecret) $tls.insecure) }}
{{- if or (ne (len $ways) 1) (ne (empty $tls.nodeSecret) (empty $tls.adminSecret)) }}
{{- fail "set one of these: tls.issuer; tls.nodeSecret with tls.adminSecret; tls.insecure" }}
{{- end }}
{{- if $tls.issuer }}
{{- range $role := list "node" "admin" }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "waybill.labels" $ | nindent 4 }}
spec:
  secretName: {{ $.Release.Name }}-{{ $role }}
  issuerRef: {{ toJson $tls.issuer }}
  commonName: {{ $.Release.Name }}-{{ $role }}
  subject:
    organizationalUnits: [{{ $role }}]
  privateKey: {algorithm: ECDSA}
  {{- if eq $role "node" }}
  usages: [digital signature, client auth, server auth]
  dnsNames:
    - {{ $.Release.Name }}.{{ $.Release.Namespace }}.svc
    - {{ include "waybill.domain" $ }}
    - "*.{{ include "waybill.domain" $ }}"
  {{- else }}
  usages: [digital signature, client auth]
  {{- end }}
{{- end }}
{{- end }}
