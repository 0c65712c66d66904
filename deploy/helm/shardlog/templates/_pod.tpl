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

{{- /* A StatefulSet can't choose a zone for each pod, so each zone has a set of its own. */ -}}
{{- define "shardlog.sets" -}}
{{- $zones := .Values.zones | default (list "") }}
{{- if mod (int .Values.hosts) (len $zones) }}{{ fail "hosts must be a multiple of the number of zones" }}{{ end }}
{{- range $zones }}
- name: {{ list $.Release.Name . | compact | join "-" | lower | quote }}
  zone: {{ quote . }}
  hosts: {{ div (int $.Values.hosts) (len $zones) }}
{{- end }}
{{- end }}

{{- define "shardlog.zone" -}}
{{- with .zone }}nodeSelector: {topology.kubernetes.io/zone: {{ quote . }}}{{ end }}
{{- end }}
