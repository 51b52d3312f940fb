from ed import *
rep('ContainmentInvariant','That includes * taint that a request … end.','That includes\n * taint that a request gets after the attempt. Nor is an effect attempted whose request depends on an unfinished one.',
'''+ " was attempted during " + periods); }''','''+ " was attempted during " + periods);
} else if (op instanceof Op.Emit emit && durable.timestamp() > last.startTimestamp()
&& attemptTimestamps.containsKey(emit.effectId())
&& UnfinishedClosure.containsRequest(run, requestId, taint.getEpoch(attemptTimestamps.get(emit.effectId())), attemptTimestamps.get(emit.effectId()))) {
report.accept("the effect " + emit.effectId() + " of " + step.request() + " depended on an unfinished command, and was attempted during " + periods);
}''',
'long awaitedId = … findEndTimestamp(awaitedId)));','''long endedId = hasStarted ? requestId : bounds.findRetainedSenderId(requestId);
return bounds.isCertainMember(requestId, fromTimestamp) || bounds.isCertainMember(endedId, Math.min(DurableState.NEVER - 1, run.getDurableState().getCommitTimestamp(epoch + 1)));''',
'must have found the request. *','must have held the request.\n         *')
imp('ContainmentInvariant',DS)if (DS:=path('DurableState').split('java/')[1][:-5].replace('/','.')) else 0
rep('TaintBounds','/** By request, the last step of its root call. */ private final Map<Long, DurableRecord> lastRootSteps = new HashMap<>();','','if (((StreamRecord.Step) durable.record()).callPath().isEmpty()) { … } if','if','/** Returns when the last step of the root calls … return timestamp; }','')
rep('ContainmentWorkload','submitTaintedCommands(); scheduleTainted','submitTaintedCommands();\nif (events.drawBoolean(0.5)) {\nsubmitDependentCommand();\n}\nscheduleTainted','private void submitCommand(','''/** A command emits after it has read the write of an unfinished one, which may read the forged field later. */
private void submitDependentCommand() {
ServiceKey key = events.drawElement(keys);
String field = principal + "2";
Instruction[] writer = {
new Instruction.Add(field, 1),
new Instruction.Sleep(LATE_READ_MILLIS),
new Instruction.Call(List.of(Program.createQuery(forgedKey, new Instruction.Get(events.drawBoolean(0.5) ? principal : field))), false)
};
if (events.drawBoolean(0.5)) {
submitCommand("user", key, writer);
} else {
submitCommand("user", events.drawElement(keys), new Instruction.Send(Program.createCommand(key, writer), 0));
}
var read = new Instruction.Call(List.of(Program.createQuery(key, new Instruction.Get(field))), false);
events.schedule(events.drawMicros(50, 500), () -> submitCommand("user", events.drawElement(keys), read, new Instruction.Emit(EffectType.PAYOUT, 0)));
}

private void submitCommand(''')
rep('PlantedBugTest','@Test void lostCompensationBreaksExactness','''@Test
void verdictWithoutDependentsBreaksContainment() {
assertDetected("containment", "depended on an unfinished command",
plantFilter(envelope -> envelope.message() instanceof StreamMessage.HoldVerdict verdict
? envelope.withMessage(new StreamMessage.HoldVerdict(verdict.checkId(), verdict.taintedRequestIds(), new long[0]))
: envelope));
}

@Test
void lostCompensationBreaksExactness''')
rep('DependencyCheckTest','@ExpectedFailure(message = "(?s).*executed effects.*") void effectIsExecutedAlthoughAClientHasAbandonedAKeyedCommand() { … assertExecutedCount(1); }','''void effectIsExecutedOnceAnAbandonedKeyedCommandIsAborted() {
Program program = Program.createCommand(A, set(5), callKey(B, GET), callKey(C, GET));
scenario.getShard(B).getProcess().crash();
scenario.waitForOutcome(submitWithKey(program));
restartShard(B);
runDependentCommand();
assertExecutedCount(0);

var abort = new InspectionMessage.AbortCommand(1, getStatus().blockingRequestIds().getFirst());
Scenario.Hold results = scenario.holdMessages(envelope -> envelope.message() instanceof InspectionMessage.AbortResult);
scenario.getCluster().getNetwork().inject(new Envelope(NodeIds.ofLogNode(0, 0), scenario.getShard(A).getNodeId(), abort));

assertThat(results.waitForMessage().message()).isEqualTo(new InspectionMessage.AbortResult(1, true, ""));
assertExecutedCount(1);
assertThat(scenario.waitForOutcome(submitWithKey(program))).isEqualTo(Outcome.OUTCOME_UNKNOWN);
assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)).isEmpty();
}

@Test
@ExpectedFailure(message = "(?s).*executed effects.*")
void effectWaitsForACallThatArrivesAfterItsCallerHasTimedOut() {
Scenario.Hold calls = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Invoke);
scenario.waitForOutcome(scenario.startCommand(USER, A, EMIT, callKey(C, GET)));
scenario.runFor(2_000);
calls.release();

assertExecutedCount(0);
}''')
imp('DependencyCheckTest','dev.untaint.core.message.InspectionMessage','dev.untaint.core.record.StreamRecord','dev.untaint.simulator.environment.Envelope')
