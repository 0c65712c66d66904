{{- if not .Values.found }}
{{- $scheme := ternary "HTTPS" "HTTP" .Values.tls }}
{{- if and .Values.zones (lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name) }}
{{- fail "zones would rename this release's hosts: leave it empty, and tell the cluster where their volumes are with 'shardlog zones'" }}
{{- end }}
{{- range $set := include "shardlog.sets" . | fromYamlArray }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set.name }}
spec:
  serviceName: {{ $.Release.Name }}-hosts
  replicas: {{ $set.hosts }}
  # No host is ready before a majority runs.
  podManagementPolicy: Parallel
  # Time for a restarted host's logs and blobs to catch up, and its views to be built, before the next goes down.
  minReadySeconds: 60
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ $.Release.Name }}{{ with $set.zone }}, zone: {{ quote . }}{{ end }}}
  template:
    metadata:
      labels: {app.kubernetes.io/instance: {{ $.Release.Name }}{{ with $set.zone }}, zone: {{ quote . }}{{ end }}}
    spec:
      {{- include "shardlog.security" $ | nindent 6 }}
      {{- include "shardlog.spread" $ | nindent 6 }}
      {{- include "shardlog.zone" $set | nindent 6 }}
      # `host` hands its work over on SIGTERM, which takes 90 s at most.
      terminationGracePeriodSeconds: 100
      containers:
        - name: host
          image: {{ $.Values.image }}
          args: [host, --cluster, /etc/shardlog/cluster.json, --host, "$(POD).{{ $.Release.Name }}-hosts", --listen, ":7400"]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            # /metrics on this port needs a token (docs/operations/access.md). The probes need none.
            - {name: http, containerPort: 7400}
          # Not /readyz: with full disks no host is ready, and clients must still read, and drop data.
          readinessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
          resources:
            {{- toYaml $.Values.resources | nindent 12 }}
          {{- include "shardlog.mounts" $ | nindent 10 }}
      volumes:
        - {name: secret, secret: {secretName: {{ $.Values.secret }}}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        {{- include "shardlog.claim" $ | nindent 8 }}
{{- end }}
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
  {{- if .Values.zones }}
  trafficDistribution: PreferClose
  {{- end }}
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
