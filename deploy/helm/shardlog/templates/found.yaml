{{- if .Values.found }}
{{- if not .Release.IsInstall }}{{ fail "found=true is only for the first install: set found=false" }}{{ end }}
{{- range $i := until (int .Values.hosts) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $.Release.Name }}-{{ $i }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  {{- include "shardlog.claim" $ | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-init-{{ $i }}
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {app.kubernetes.io/instance: {{ $.Release.Name }}}
    spec:
      restartPolicy: Never
      {{- include "shardlog.security" $ | nindent 6 }}
      {{- include "shardlog.spread" $ | nindent 6 }}
      containers:
        - name: init
          image: {{ $.Values.image }}
          args: [init, --cluster, /etc/shardlog/cluster.json, --host, {{ $.Release.Name }}-{{ $i }}.{{ $.Release.Name }}-hosts]
          {{- include "shardlog.mounts" $ | nindent 10 }}
      volumes:
        - {name: secret, secret: {secretName: {{ $.Values.secret }}}}
        - {name: data, persistentVolumeClaim: {claimName: data-{{ $.Release.Name }}-{{ $i }}}}
{{- end }}
{{- end }}
