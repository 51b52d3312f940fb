# The benchmark kept loading a cluster that reported no status

- **Found by** `thousand-local.yaml`, which ended in 2 of 2 runs while it loaded the history, with "log group 0 did not answer". One run of `346f68fe` passed, after 15 s without a report.
- **Cause.** The first commands saturate the machine, and `GET /v1/status` gives a group's leader only 0.8 s. The load paused only for a reported backlog, so it went on until the client's 30 s of retries had ended.
  Why the saturation lasts longer than on `346f68fe` is not known. The 1,012 processes also take longer to start: 130 to 149 s in three runs, against 112 s in one.
- **Fix.** The load also pauses while the last report is older than 2 s. Remote generators keep their last state until the next report. The profile was then verified in its one run.
- **Cost.** Loading is slower on a saturated cluster. Live traffic is not throttled.
- **Test.** `BacklogThrottleTest.pausesWhileTheClusterReportsNoStatus`.
