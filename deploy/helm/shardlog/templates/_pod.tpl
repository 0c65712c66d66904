{{- define "shardlog.security" -}}
securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
{{- end }}

{{- /* Copies of a log or a blob go to different hosts, which helps only if those are different machines. */ -}}
{{- define "shardlog.spread" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {app.kubernetes.io/instance: {{ .Release.Name }}}
{{- end }}

{{- /* The cluster file looks for its certificates in the folder tls beside it. */ -}}
{{- define "shardlog.mounts" -}}
volumeMounts:
  - {name: data, mountPath: /var/lib/shardlog}
  - {name: secret, mountPath: /etc/shardlog/cluster.json, subPath: cluster.json, readOnly: true}
  - {name: secret, mountPath: /etc/shardlog/tls, readOnly: true}
{{- end }}

{{- define "shardlog.claim" -}}
accessModes: [ReadWriteOnce]
resources:
  requests: {storage: {{ .Values.storage.size }}}
{{- with .Values.storage.class }}
storageClassName: {{ . }}
{{- end }}
{{- end }}
