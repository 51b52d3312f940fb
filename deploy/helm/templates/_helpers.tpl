{{/* Prints {sets: [...]}: for each log group and each service, a StatefulSet's name and its nodes of the cluster file. */}}
{{- define "untaint.sets" -}}
{{- $sets := list -}}
{{- range $group := until (int (add .Values.logGroups .Values.addedLogGroups)) -}}
  {{- $nodes := list -}}
  {{- range $replica := until 3 -}}
    {{- $nodes = append $nodes (dict "role" "log" "group" $group "replica" $replica "replication_port" 7002
          "metadata_port" (ternary 7004 0 (eq $group 0)) "added" (ge $group (int $.Values.logGroups))) -}}
  {{- end -}}
  {{- $sets = append $sets (dict "name" (printf "log-%d" $group) "role" "log" "nodes" $nodes) -}}
{{- end -}}
{{- $shards := list -}}
{{- range $service := required "services must not be empty" (.Values.services | default nil) -}}
  {{- range until (int $service.shards) -}}
    {{- $shards = append $shards (dict "service" $service.name "log_group" (mod (len $shards) $.Values.logGroups) "added" false) -}}
  {{- end -}}
{{- end -}}
{{- range .Values.addedShards -}}
  {{- $shards = append $shards (dict "service" .service "log_group" (int .logGroup) "added" true) -}}
{{- end -}}
{{- $nodesByService := dict -}}
{{- range $shardId, $shard := $shards -}}
  {{- $nodes := get $nodesByService $shard.service | default list -}}
  {{- $node := merge $shard (dict "role" "service" "shard" (len $nodes) "shard_id" $shardId) -}}
  {{- $_ := set $nodesByService $shard.service (append $nodes $node) -}}
{{- end -}}
{{- range $service, $nodes := $nodesByService -}}
  {{- $sets = append $sets (dict "name" $service "role" "service" "nodes" $nodes) -}}
{{- end -}}
{{- range $sets -}}
  {{- $_ := set . "objectName" (printf "%s-%s" $.Release.Name (regexReplaceAll "[^a-z0-9]" (lower .name) "-")) -}}
{{- end -}}
{{- toJson (dict "sets" $sets) -}}
{{- end -}}

{{- define "untaint.podSecurity" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end -}}

{{/* Takes {root, values}, where values is that of a role. */}}
{{- define "untaint.container" -}}
image: {{ required "image must be set" .root.Values.image | quote }}
resources: {{ toJson .values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
env:
  - {name: UNTAINT_JAVA_OPTIONS, value: {{ quote .values.javaOptions }}}
  - name: POD_INDEX
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
volumeMounts:
  - {name: config, mountPath: /etc/untaint/config, readOnly: true}
  - {name: secrets, mountPath: /etc/untaint/secrets, readOnly: true}
  - {name: data, mountPath: /var/lib/untaint}
  - {name: tmp, mountPath: /tmp}
{{- end -}}

{{/*
Takes {root, paths}, the files of the secret that the pod gets beside the authorities' certificates.
A node refuses a key that every user can read, as the default mode would permit.
*/}}
{{- define "untaint.volumes" -}}
- {name: tmp, emptyDir: {}}
- {name: config, configMap: {name: {{ .root.Release.Name }}-config}}
- name: secrets
  secret:
    secretName: {{ .root.Release.Name }}-secrets
    defaultMode: 0440
    items:
      {{- range concat (list "tls/log-ca.crt" "tls/service-ca.crt" "tls/gateway-ca.crt") .paths }}
      - {key: {{ base . | quote }}, path: {{ quote . }}}
      {{- end }}
{{- end -}}
