{{- /* Only for deploy/create-secrets: a line for each Secret, with its name and its files. */ -}}
{{- if .Values.listSecrets -}}
{{- $secrets := include "untaint.backupSecrets" . | fromJson -}}
{{- range (include "untaint.sets" . | fromJson).sets }}{{ $secrets = merge $secrets .secrets }}{{ end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-secret-list
data:
  secrets: |
    {{- range $name, $paths := $secrets }}
    {{ $name }} {{ join " " $paths }}
    {{- end }}
{{- end }}
