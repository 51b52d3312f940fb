{{- if .Values.backup.url }}
{{- $labels := toJson (dict "app.kubernetes.io/name" "untaint-backup" "app.kubernetes.io/instance" .Release.Name) }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-backup
spec:
  strategy: {type: Recreate}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "untaint.podSecurity" . | nindent 6 }}
      {{- with .Values.backup.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      containers:
        - name: backup
          {{- include "untaint.container" (dict "root" . "values" .Values.backup) | nindent 10 }}
          args: [backup, run, --dir, /etc/untaint/config, --to, {{ quote .Values.backup.url }}]
          {{- with .Values.backup.environmentSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
      volumes:
        - {name: data, emptyDir: {}}
        {{- include "untaint.volumes" (dict "root" . "secrets" (include "untaint.backupSecrets" . | fromJson)) | nindent 8 }}
{{- end }}
