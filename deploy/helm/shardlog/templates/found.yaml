{{- if .Values.found }}
{{- if not .Release.IsInstall }}{{ fail "found=true is only for the first install: set found=false" }}{{ end }}
{{- range $set := include "shardlog.sets" . | fromYamlArray }}
{{- range $i := until (int $set.hosts) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $set.name }}-{{ $i }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  {{- include "shardlog.claim" $ | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $set.name }}-init-{{ $i }}
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {app.kubernetes.io/instance: {{ $.Release.Name }}}
    spec:
      restartPolicy: Never
      {{- include "shardlog.security" $ | nindent 6 }}
      {{- include "shardlog.spread" $ | nindent 6 }}
      {{- include "shardlog.zone" $set | nindent 6 }}
      containers:
        - name: init
          image: {{ $.Values.image }}
          args: [init, --cluster, /etc/shardlog/cluster.json, --host, {{ $set.name }}-{{ $i }}.{{ $.Release.Name }}-hosts]
          {{- include "shardlog.mounts" $ | nindent 10 }}
      volumes:
        - {name: secret, secret: {secretName: {{ $.Values.secret }}}}
        - {name: data, persistentVolumeClaim: {claimName: data-{{ $set.name }}-{{ $i }}}}
{{- end }}
{{- end }}
{{- end }}
