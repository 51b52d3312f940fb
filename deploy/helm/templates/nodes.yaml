# Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/instance: {{ .Release.Name }}, app.kubernetes.io/name: untaint}
{{- range $set := (include "untaint.sets" . | fromJson).sets }}
{{- $isLog := eq $set.role "log" }}
{{- $values := ternary $.Values.log $.Values.service $isLog }}
{{- $container := include "untaint.container" (dict "root" $ "values" $values) }}
{{- $labels := toJson (dict "app.kubernetes.io/name" "untaint" "app.kubernetes.io/instance" $.Release.Name
      "app.kubernetes.io/component" $set.objectName) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $set.objectName }}
spec:
  selector: {{ $labels }}
  ports: [{name: https, port: 7001}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $set.objectName }}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set.objectName }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ len $set.nodes }}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "untaint.podSecurity" $ | nindent 6 }}
      # A graceful stop takes at most 80 s.
      terminationGracePeriodSeconds: 90
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ $labels }}}}
        - {topologyKey: kubernetes.io/hostname, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ $labels }}}}
      {{- if $isLog }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}
      initContainers:
        - name: format
          {{- $container | nindent 10 }}
          command:
            - sh
            - -c
            - '! grep -qx {{ $set.name }} /etc/untaint/config/format-groups ||
              untaint cluster format --config /etc/untaint/config/cluster.json {{ $set.name }}-$(POD_INDEX)'
      {{- end }}
      containers:
        - name: node
          {{- $container | nindent 10 }}
          args: [node, --config, /etc/untaint/config/cluster.json, '{{ $set.name }}-$(POD_INDEX)']
          ports: [{name: https, containerPort: 7001}]
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/ready}
            periodSeconds: 2
      volumes:
        {{- include "untaint.volumes" (dict "root" $ "secrets" $set.secrets) | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ toJson $.Values.storageClassName }}
        resources: {requests: {storage: {{ $values.storage }}}}
{{- end }}
