# An image from deploy/Dockerfile, with your application's jars.
image: ''
# Any text that no other cluster has.
clusterId: ''
application: ''
applicationSettings: {}
# Further settings of the cluster file, such as trusted_gateways.
settings: {}

# The initial layout. Never change these two after the installation.
logGroups: 1
services: []  # such as {name: ledger, shards: 2}

# Only append to these. `untaint cluster add-group`, `add-shard` and `add-service` then take the new nodes.
addedLogGroups: 0
addedShards: []  # such as {service: ledger, logGroup: 0}

# The log groups whose nodes create an empty log if they have none. List a new group only until its pods have started.
formatLogGroups: []

storageClassName: null
log:
  storage: 100Gi
  javaOptions: -XX:MaxRAMPercentage=40
  resources: {requests: {cpu: 2, memory: 8Gi}, limits: {memory: 8Gi}}
service:
  storage: 20Gi
  javaOptions: -XX:MaxRAMPercentage=50
  resources: {requests: {cpu: 1, memory: 1Gi}, limits: {memory: 1Gi}}
backup:
  # With s3://BUCKET/PREFIX, a pod runs `untaint backup run`.
  url: ''
  # A secret with environment variables for the AWS SDK.
  environmentSecret: ''
  # A service account whose web identity has a role for the bucket.
  serviceAccountName: ''
  javaOptions: -XX:MaxRAMPercentage=60
  resources: {requests: {cpu: 250m, memory: 1Gi}, limits: {memory: 1Gi}}

# Only deploy/create-secrets changes these.
secretsDirectory: /etc/untaint/secrets
listSecrets: false
