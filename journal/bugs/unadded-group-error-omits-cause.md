# The 503 for a log group that was never added did not say why

- **Found by** a model, from reading [an earlier fix](new-group-is-invalid-on-lagging-node.md).
- **Symptom:** After 30 s of retries, a call on a group that was only in the cluster file failed with "is not yet in this node's layout", which suggests waiting longer.
- **Cause:** The message assumed that the group was being added.
- **Fix:** It says that the group is only in the cluster file, and names `cluster add-group`. The status stays 503, because a node does not know whether its layout lags.
- **Cost:** None.
- **Test:** `AddedNodesTest.callOnAGroupThatIsNotYetInTheLayoutIsRetryable`.
