{{- $nodes := list -}}
{{- $addedNames := list -}}
{{- range $set := (include "untaint.sets" . | fromJson).sets -}}
  {{- range $index, $node := $set.nodes -}}
    {{- $name := printf "%s-%d" $set.name $index -}}
    {{- $host := printf "%s-%d.%s-nodes.%s.svc" $set.objectName $index $.Release.Name $.Release.Namespace -}}
    {{- $nodes = append $nodes (merge (omit $node "added") (dict "name" $name "host" $host "port" 7000
          (ternary "admin_url" "http_url" (eq $set.role "log")) (printf "https://%s:7001" $host)
          "data_directory" "/var/lib/untaint/data" "pid_file" "/tmp/node.pid")) -}}
    {{- if $node.added }}{{ $addedNames = append $addedNames $name }}{{ end -}}
  {{- end -}}
{{- end -}}
{{- $clusterFile := toJson (dict
      "format_version" 1
      "cluster_id" (required "clusterId must be set" .Values.clusterId)
      "application" (required "application must be set" .Values.application)
      "application_settings" .Values.applicationSettings
      "settings" (merge (dict "tls_enabled" true "bind_host" "0.0.0.0") .Values.settings)
      "admin_token_file" (printf "%s/admin.token" .Values.secretsDirectory)
      "nodes" $nodes
      "added_nodes" $addedNames) -}}
{{- if gt (len $clusterFile) 1040000 -}}
  {{- fail (printf "the cluster file must have at most 1040000 bytes to fit a ConfigMap, got %d for %d nodes" (len $clusterFile) (len $nodes)) -}}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-config
data:
  format-groups: |
    {{- range .Values.formatLogGroups }}
    log-{{ . }}
    {{- end }}
  cluster.json: |
    {{ $clusterFile }}
