{{/* Prints {sets: [...]}: for each log group and each service, a StatefulSet's name, its nodes of the cluster file, and its secrets. */}}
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
{{- $services := list -}}
{{- range $shardId, $shard := $shards -}}
  {{- $nodes := get $nodesByService $shard.service | default list -}}
  {{- $node := merge $shard (dict "role" "service" "shard" (len $nodes) "shard_id" $shardId) -}}
  {{- if not $nodes }}{{ $services = append $services $shard.service }}{{ end -}}
  {{- $_ := set $nodesByService $shard.service (append $nodes $node) -}}
{{- end -}}
{{- range $services -}}
  {{- $sets = append $sets (dict "name" . "role" "service" "nodes" (get $nodesByService .)) -}}
{{- end -}}
{{- if not (regexMatch "^[a-z][-a-z0-9]*$" .Release.Name) -}}
  {{- fail (printf "the release name must match [a-z][-a-z0-9]*, since it begins the names of Services, got %s" .Release.Name) -}}
{{- end -}}
{{- /*
A name gets a hash if it is invalid, reserved or taken by an earlier service, so appending to the layout renames nothing.
With over 52 characters, a pod's label controller-revision-hash would exceed 63.
*/ -}}
{{- $objectNames := list -}}
{{- range $set := $sets -}}
  {{- $suffix := regexReplaceAll "[^a-z0-9]" (lower .name) "-" -}}
  {{- $name := printf "%s-%s" $.Release.Name $suffix -}}
  {{- $isReserved := and (eq .role "service") (regexMatch "^(nodes|log-[0-9]+)$" $suffix) -}}
  {{- if or (gt (len $name) 52) (hasSuffix "-" $name) $isReserved (has $name $objectNames) -}}
    {{- $name = printf "%s-%s" (trunc 43 $name) (printf "%s/%s/%s" $.Release.Name .role .name | sha256sum | trunc 8) -}}
  {{- end -}}
  {{- $objectNames = append $objectNames $name -}}
  {{- $paths := list (ternary "admin.token" "tls/cause.key" (eq .role "log")) -}}
  {{- range $index, $_ := .nodes }}{{ $paths = append $paths (printf "tls/nodes/%s-%d.pem" $set.name $index) }}{{ end -}}
  {{- $_ := set . "objectName" $name -}}
  {{- $_ := set . "secrets" (include "untaint.secrets" (dict "prefix" (printf "%s-secrets" $name) "paths" $paths) | fromJson) -}}
{{- end -}}
{{- toJson (dict "sets" $sets) -}}
{{- end -}}

{{/*
Takes {prefix, paths}, the files that a pod gets beside the authorities' certificates. Prints the paths by Secret name.
A Secret holds at most 1 MiB, and a node's key about 1 KB.
*/}}
{{- define "untaint.secrets" -}}
{{- $secrets := dict -}}
{{- range $index, $paths := concat (list "tls/log-ca.crt" "tls/service-ca.crt" "tls/gateway-ca.crt") .paths | chunk 400 -}}
  {{- $_ := set $secrets (printf "%s-%d" $.prefix $index) $paths -}}
{{- end -}}
{{- toJson $secrets -}}
{{- end -}}

{{- define "untaint.backupSecrets" -}}
{{- include "untaint.secrets" (dict "prefix" (printf "%s-backup-token" .Release.Name) "paths" (list "admin.token")) -}}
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
Takes {root, secrets}, where secrets is the result of untaint.secrets.
A node refuses a key that every user can read, as the default mode would permit.
*/}}
{{- define "untaint.volumes" -}}
- {name: tmp, emptyDir: {}}
- {name: config, configMap: {name: {{ .root.Release.Name }}-config}}
- name: secrets
  projected:
    defaultMode: 0440
    sources:
      {{- range $name, $paths := .secrets }}
      - secret:
          name: {{ $name }}
          items:
            {{- range $paths }}
            - {key: {{ base . | quote }}, path: {{ quote . }}}
            {{- end }}
      {{- end }}
{{- end -}}
