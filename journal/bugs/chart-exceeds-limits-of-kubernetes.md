# The chart's Secret and names exceeded the limits of Kubernetes

- **Found by** a model-run tester, against a Kubernetes API server.
- **Symptoms.** With 1,800 shards, the one Secret had 1.7 MB and was refused. A name of over 52 characters got no pod. The services `a_b` and `a-b` shared a StatefulSet, and one named `nodes` replaced the headless Service.
- **Causes.** `create-secrets` put all files into one Secret, and the chart neither bounded nor compared its names.
- **Fix.** Each StatefulSet has its own Secrets of at most 400 files, in one projected volume. The chart lists them for `create-secrets`, so the two cannot differ.
  A name that is invalid, reserved or taken gets a hash. The earlier service keeps the plain name, so appending to the layout renames nothing. A refusal would have left no way to deploy such a service.
  The chart refuses a release name that no Service can have, and a cluster file beyond the ConfigMap's 1 MiB.
- **Cost.** An upgrade must repeat `create-secrets`. The new Secrets have other names, so pods of the old revision keep theirs during the rollout.
- **Test.** `bin/test-chart` now installs 70 services with 1,821 shards on an API server. CI does not run it, since it needs that server.
