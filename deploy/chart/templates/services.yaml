# For nodes, and for clients that reach each node themselves.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "waybill.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "waybill.nodeLabels" . | nindent 4 }}
  ports:
    - {name: waybill, port: 7400}
    - {name: http, port: 8400}
---
# For HTTP and gRPC, which any ready node answers.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "waybill.labels" . | nindent 4 }}
spec:
  selector: {{- include "waybill.nodeLabels" . | nindent 4 }}
  ports:
    - {name: waybill, port: 7400}
    - {name: http, port: 8400}
