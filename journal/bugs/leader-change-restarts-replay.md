# Any change of a leader restarted a whole replay

**Found by** a model-run tester, from the design and from three random runs that did not end in time.

**Symptom.** An election in any log group, or a new coordinator, discarded the work of all engines. At full size a replay took 457 s on 24 groups.

**Cause.** A run belonged to one leader of each group. Peers held bindings and replies that a successor might never repeat or retract, and only the coordinator's memory had the decisions.

**Fix.** A successor recovers from its peers' message logs, and they withdraw what it does not repeat. A new coordinator continues from the groups' reports. See [Keeping a replay's progress](../replay-failover.md).

**Cost.** Each engine logs its messages. A closure has one more component, which raises the schema version to 13.

**What is left.** A change of the layout, a deployment, and a leader change in a removal on the engine still start a new run. The passes that have ended are repeated.

**Test.** `ReplayFailoverTest` counts the survivors' executions. `ReplayRecoveryTest`, `ReplayPropertyTest.agreesWithSerialOracleIfEnginesFail` and `RandomRunTest.everyPromiseHoldsIfLeadersChangeDuringReplays` have the oracle's verdict.
