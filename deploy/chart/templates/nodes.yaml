{{- if lt (mul (len .Values.zones) .Values.nodesPerZone) 3 }}
{{- fail "zones times nodesPerZone must be 3 or more, or no node could be replaced" }}
{{- end }}
{{- $scheme := ternary "HTTP" "HTTPS" .Values.tls.insecure }}
{{- range $zone := .Values.zones }}
{{- if gt (len (print $.Release.Name "-" $zone)) 52 }}
{{- fail "the release's name and a zone's may have 51 characters together, or Kubernetes would make no pods" }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $zone }}
  labels: {{- include "waybill.nodeLabels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $.Values.nodesPerZone }}
  # No node is ready before a majority runs.
  podManagementPolicy: Parallel
  # Each zone would otherwise restart a node at the same time. The job "roll" takes them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "waybill.nodeLabels" $ | nindent 6 }}
      waybill/zone: {{ $zone | quote }}
  template:
    metadata:
      labels:
        {{- include "waybill.nodeLabels" $ | nindent 8 }}
        waybill/zone: {{ $zone | quote }}
    spec:
      {{- include "waybill.pod" (dict "root" $ "role" "node") | nindent 6 }}
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ . | quote }}
      {{- end }}
      automountServiceAccountToken: false
      # A node gives up handing off its leases after 25 s.
      terminationGracePeriodSeconds: 60
      nodeSelector: {{ toJson (merge (dict $.Values.zoneLabel $zone) $.Values.nodeSelector) }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "waybill.nodeLabels" $ | nindent 18 }}
      containers:
        - name: waybill
          {{- include "waybill.container" $ | nindent 10 }}
          args:
            - start
            - --store=/data/store
            - --listen=[$(POD_IP)]:7400
            - --http=[$(POD_IP)]:8400
            - --advertise=$(POD_NAME).{{ include "waybill.domain" $ }}:7400
            - --join={{ include "waybill.join" $ }}
            - --zone={{ $zone }}
            {{- if $.Values.tls.insecure }}
            - --insecure
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # These two also serve commands that kubectl exec runs.
            - {name: WAYBILL_ENDPOINTS, value: "{{ include "waybill.domain" $ }}:7400"}
            {{- if not $.Values.tls.insecure }}
            - {name: WAYBILL_CERTS_DIR, value: /certs}
            {{- end }}
            {{- with $.Values.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          envFrom: {{ toJson $.Values.envFrom }}
          ports:
            - {name: waybill, containerPort: 7400}
            - {name: http, containerPort: 8400}
          resources: {{ toJson $.Values.resources }}
          startupProbe:
            httpGet: {path: /live, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /live, port: http, scheme: {{ $scheme }}}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- if not $.Values.tls.insecure }}
            - {name: certs, mountPath: /certs, readOnly: true}
            {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.storage.size | quote }}}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "waybill.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "waybill.nodeLabels" . | nindent 6 }}
