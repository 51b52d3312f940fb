# An added service took no joined process, and its streams could not move

- **Found by** the model-written tester `operator`, in a second pass.
- **Symptom:** the file of `add-service` was copied only to the new hosts. A process that joined that service exited, and `move-stream` got 404.
- **Cause:** both used the log nodes' file, which had neither the service's `--app-setting` nor its nodes.
- **Fix:** the layout keeps the settings in which the two files differed, and a joining process gets them. A move, or a split's source, is looked up in the layout.
- **Cost:** `AddService` has one more component, so those settings are in the logs of all groups. The audit entry names the service instead of the request's body.
- **Test:** `AddedNodesTest.addedServiceKeepsItsSettingsItsNameAndItsId`.
