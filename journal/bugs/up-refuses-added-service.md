# `cluster up` refused a cluster whose application had gained a service

**Found by** a model-written test of the operator's tools.

**Symptom.** After `add-service` and `cluster down`, `cluster up` failed with "holds a cluster with shard_counts".

**Cause.** It compared the services of the deployed application with those of `spec.json`, which has only the initial ones.

**Fix.** For an existing cluster, it ignores services that the spec lacks. The cluster file decides which nodes start.

**Cost.** None. A new service still needs `add-service`, and an application without an initial service is still refused.

**Test.** `ClusterOptionsTest`.
