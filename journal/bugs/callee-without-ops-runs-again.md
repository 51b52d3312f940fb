# A callee that used no state ran again when its caller resumed

- **Found by** a model-written test of the clients.
- **Symptom.** After a deployment, a resumed caller got another output than its first run.
- **Cause.** A successful callee with one step and no operations had no record, since the same code would repeat its output.
- **Fix.** The end of every resumable call is recorded.
- **Cost.** One commit for each such call of a command handler.
- **Test.** `ResumptionTest.calleeWithoutOpsKeepsItsOutputAfterADeployment`.
