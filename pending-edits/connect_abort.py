from ed import *
rep('InspectionMessage','record WaitingChild(','''/** Ends an interrupted command with an idempotency key, durably. */
@Tag(173)
record AbortCommand(long inspectionId, long requestId) implements InspectionMessage {}

/** {@code refusal} is empty if the command was aborted. Only the owner of its key has {@code isFound}. */
@Tag(174)
record AbortResult(long inspectionId, boolean isFound, String refusal) implements Answer {}

record WaitingChild(''')
rep('call/Attempt','/** The call ends without its handler. */',"/** The command that this attempt only ends, for {@link CommandAborts}, or {@link Ids#NONE}. */\nlong abortTargetId;\n\n/** The call ends without its handler. */")
rep('call/Resumption','attempt.loaded = entry == null','''if (attempt.abortTargetId != Ids.NONE && (entry == null || entry.call().request().id() != attempt.abortTargetId)) {
parts.runner.abort(call, Outcome.INVALID_REQUEST, "its idempotency key has expired, or has a later run");
return false;
}
attempt.loaded = entry == null''','} else if (error != null) { parts.runner.abort(call, Outcome.UNAVAILABLE, error); } else { context','} else if (error != null && attempt.abortTargetId == Ids.NONE) {\nparts.runner.abort(call, Outcome.UNAVAILABLE, error);\n} else {\ncontext')
rep('Reexecution','StreamRecord.Step first = readRecord(0);','if (attempt.abortTargetId != Ids.NONE) {\nstopCall("was aborted by an operator");\nreturn;\n}\nStreamRecord.Step first = readRecord(0);',
'context.count(Counter.CALLS_DIVERGED);','context.count(Counter.CALLS_DIVERGED);\nstopCall(reason);\n}\n\nprivate void stopCall(String reason) {')
imp('Reexecution','dev.untaint.core.record.Ids')
rep('PolicyFollower','&& !call.query && policy','&& !call.query && (call.attempt == null || call.attempt.abortTargetId == Ids.NONE) && policy'); imp('PolicyFollower','dev.untaint.core.record.Ids')
rep('CallComponents','public final Resumption resumption;','public final Resumption resumption;\npublic final CommandAborts aborts;','resumption = new Resumption(this);','resumption = new Resumption(this);\naborts = new CommandAborts(this);')
rep('shard/Shard','onDismissChildren(senderNodeId, order);','onDismissChildren(senderNodeId, order);\n} else if (message instanceof InspectionMessage.AbortCommand abort) {\nsession.calls.aborts.onAbortCommand(senderNodeId, abort);')
rep('AdminServer','new ChildEndpoints(services).register(routes);','new ChildEndpoints(services).register(routes);\nnew AbortEndpoint(services).register(routes);'); imp('AdminServer','dev.untaint.server.admin.cluster.AbortEndpoint')
rep('RefusalAudit','new ActionRoute("POST", "tokens",','new ActionRoute("POST", "requests/([^/]+)/abort", "request.abort", "request $1"),\nnew ActionRoute("POST", "tokens",')
rep('cli/Main','ChildrenCommand.class,','ChildrenCommand.class,\nAbortCommand.class,'); imp('cli/Main','dev.untaint.cli.incident.AbortCommand')
rep('ContainmentStatusJson','.collect(joining(", ")));','.collect(joining(", ")) + "; `untaint abort` ends one with an idempotency key that its client has abandoned");')
