# The replay of a chain through a callee took quadratic time

**Found by** a model-run tester, on `76ec455c`.

**Symptom.** On an idle cluster, each request ran `total = get(); total = call(rates, total); set(total)`, and the callee read a forged rate. The replay of 1,500 requests was at 30% after 125 s.
One request with 1,000 sequential calls that pass a value on took 26 s.

**Cause.** Every link had a change of its own, and each such change passed through all later links by itself. The window's lead limited only folds, and these calls were loaded already.
In one request, each rerun gave all later callees new inputs, of which only the first was final.

**Fix.** A rerun that another request has invalidated waits in a backlog, oldest first. A call rebinds fewer callees at once while replies invalidate it. Puts and replies that move like their inputs are predicted.
[The design](../dependent-chains.md) has the figures and costs.

**Still open.** A handler starts again for each reply that cannot be predicted, so its steps are quadratic in such calls.

**Test.** `ChainCostTest` bounds executions, evaluations and tasks for 9 shapes. Without the backlog, 256 links take 382 executions each, against a bound of 10.
`RandomChainTest` checks mixed chains against the oracle.
