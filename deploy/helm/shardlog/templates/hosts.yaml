{{- if not .Values.found }}
{{- $scheme := ternary "HTTPS" "HTTP" .Values.tls }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}-hosts
  replicas: {{ .Values.hosts }}
  # No host is ready before a majority runs.
  podManagementPolicy: Parallel
  # Time for a restarted host's logs and blobs to catch up before the next goes down.
  minReadySeconds: 60
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ .Release.Name }}}
  template:
    metadata:
      labels: {app.kubernetes.io/instance: {{ .Release.Name }}}
    spec:
      {{- include "shardlog.security" . | nindent 6 }}
      {{- include "shardlog.spread" . | nindent 6 }}
      containers:
        - name: host
          image: {{ .Values.image }}
          args: [host, --cluster, /etc/shardlog/cluster.json, --host, "$(POD).{{ .Release.Name }}-hosts", --listen, ":7400"]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: http, containerPort: 7400}
          # Not /readyz: with full disks no host is ready, and clients must still read, and drop data.
          readinessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
          resources:
            {{- toYaml .Values.resources | nindent 12 }}
          {{- include "shardlog.mounts" . | nindent 10 }}
      volumes:
        - {name: secret, secret: {secretName: {{ .Values.secret }}}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        {{- include "shardlog.claim" . | nindent 8 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-hosts
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/instance: {{ .Release.Name }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {app.kubernetes.io/instance: {{ .Release.Name }}}
  ports:
    - {name: http, port: 7400, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ .Release.Name }}}
{{- end }}
