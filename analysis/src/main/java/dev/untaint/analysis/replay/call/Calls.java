package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.field.Suspect;
import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.CallOrigin;
import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.SendBinding;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.result.RevisionQueue;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.CallLinks;
import dev.untaint.analysis.replay.state.CallState;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.DerivedIds;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the messages for the calls of one partition, and evaluates the calls. One thread uses it at a time. */
public final class Calls {
    private final CallScope scope;
    private final RevisionQueue queue;
    private final Callees callees;
    private final Executions executions;
    private final CallEvaluator evaluator;
    private final CallRevisions revisions;
    private final UnconfirmedBindings unconfirmed;

    /** The settled calls whose revision may be outdated. */
    private final LinkedHashSet<CallData> unpublished = new LinkedHashSet<>();

    private long suspectCount;
    private long evaluationCount;

    public Calls(CallScope scope, RevisionQueue queue) {
        this.scope = scope;
        this.queue = queue;
        Children children = new Children(scope);
        callees = new Callees(scope);
        executions = new Executions(scope);
        evaluator = new CallEvaluator(scope, callees, children, executions);
        revisions = new CallRevisions(scope, children);
        unconfirmed = new UnconfirmedBindings(scope);
    }

    public void onMessage(EngineMessage.Addressed message) {
        if (message instanceof EngineMessage.Bind bind && UnchangedLeaves.tryReport(scope, bind)) {
            return;
        }
        CallState call = switch (message) {
            case EngineMessage.Bind bind ->
                scope.store.loadCall(bind.to(), bind.origin().firstEpoch(), bind.origin());
            case EngineMessage.BindChild bind ->
                scope.store.loadCall(bind.to(), bind.origin().firstEpoch(), bind.origin());
            case EngineMessage.Load load -> scope.store.loadCall(load.to(), load.epoch(), null);
            case EngineMessage.Register register -> loadCaller(register.to());
            case EngineMessage.Activate activation -> loadCaller(activation.to());
            case EngineMessage.RegisterChild register -> loadSender(register);
            case EngineMessage.Report _,
                    EngineMessage.ChildReport _,
                    EngineMessage.Unbind _,
                    EngineMessage.UnbindChild _ -> scope.store.findCall(message.to());
        };
        if (call == null) {
            return;
        }
        CallData data = scope.store.getData(call);
        // The count may fall too fast, which costs only an evaluation.
        boolean awaitsOthers = message instanceof EngineMessage.Report && --data.awaitedCount > 0;
        applyMessage(data, message);
        if (!awaitsOthers) {
            scope.schedule(call);
        }
        scope.store.onMessage(data, message);
        packOldCalls(call);
    }

    private @Nullable CallState loadCaller(CallAddress address) {
        CallState recorded = scope.store.loadCall(address, Integer.MAX_VALUE, null);
        return recorded != null ? recorded : scope.store.loadCall(address, 0, null);
    }

    private @Nullable CallState loadSender(EngineMessage.RegisterChild registration) {
        CallState sender = loadCaller(registration.to());
        if (sender == null) {
            unconfirmed.registerChild(null, registration);
        }
        return sender;
    }

    private void applyMessage(CallData data, EngineMessage.Addressed message) {
        CallLinks links = data.links;
        switch (message) {
            case EngineMessage.Bind(CallAddress _, CallOrigin _, CallBinding binding) -> {
                boolean hasRecord = !data.original.records.isEmpty();
                data.verified &=
                        links.binding == null || links.binding.originalReplyDigest() == binding.originalReplyDigest();
                links.binding = hasRecord ? binding.withoutOriginalInput() : binding;
                data.call.timestamp =
                        hasRecord ? data.call.timestamp : binding.start().timestamp();
                data.active = true;
                scope.unbound.remove(data.call);
                unconfirmed.onBinding(data);
            }
            case EngineMessage.Register(CallAddress _, CallAddress callee) -> {
                long id = DerivedIds.parseCalleeId(callee.path());
                // An unchanged leaf has not kept its last binding.
                links.callees.put(
                        id, new CallLinks.Callee(id, callee.service(), callee.key(), 0, links.findReport(id), null));
                data.active = true;
            }
            case EngineMessage.Report(CallAddress _, long calleeId, CallReport received) -> {
                CallReport report = LostCallees.keepCorrectedReply(data, calleeId, received);
                links.callees.computeIfPresent(
                        calleeId,
                        (id, link) -> new CallLinks.Callee(
                                id,
                                link.service(),
                                link.key(),
                                link.bindHash(),
                                report,
                                Predictor.findShift(data, link, report)));
            }
            case EngineMessage.BindChild(CallAddress _, CallOrigin _, SendBinding sent) -> {
                links.sendBinding = sent;
                unconfirmed.onBinding(data);
                if (sent != null && data.original.records.isEmpty()) {
                    data.call.timestamp = sent.binding().getDueOrder().timestamp();
                }
            }
            case EngineMessage.ChildReport report ->
                links.children.computeIfPresent(
                        report.childId(),
                        (id, link) -> link.requestId() != report.requestId()
                                ? link
                                : new CallLinks.Child(
                                        id,
                                        link.requestId(),
                                        link.service(),
                                        link.key(),
                                        link.handler(),
                                        link.bindHash(),
                                        report.held()));
            case EngineMessage.Unbind _ -> unconfirmed.unbindCallee(data);
            case EngineMessage.UnbindChild _ -> unconfirmed.unbindChild(data);
            case EngineMessage.RegisterChild registration -> unconfirmed.registerChild(data, registration);
            case EngineMessage.Activate _ -> data.active = true;
            case EngineMessage.Load _ -> {}
        }
    }

    /** Returns whether the callee has registered with its caller, and has no binding. */
    public boolean awaitsBinding(CallAddress callee) {
        return scope.unbound.contains(scope.store.findCall(callee));
    }

    /** See {@link UnconfirmedBindings#hasUnconfirmedCallee}. */
    public boolean hasUnconfirmedCallee() {
        return unconfirmed.hasUnconfirmedCallee();
    }

    /** Takes a {@link EngineMessage.FindCaller} from another group. */
    public void findCaller(EngineMessage.FindCaller search) {
        if (!callees.registerWithLocalCaller(search.callee()) && search.group() != EngineMessage.FindCaller.ANY_GROUP) {
            scope.outbox.add(new EngineMessage.FindCaller(search.callee(), EngineMessage.FindCaller.ANY_GROUP));
        }
    }

    /** A call that has not found its caller keeps its steps, so no fold notices when it ceases to see a difference. */
    public void evaluateOrphans() {
        List.copyOf(scope.unbound).forEach(this::evaluate);
    }

    /** Evaluates the held children that are due before the new cut, and the calls that may wake before it. */
    public void onCutMoved() {
        scope.sleepers.keySet().forEach(scope::schedule);
        scope.cutWakeups.forEach((call, wakeTimestamp) -> {
            scope.refutedTimestamp = Math.min(scope.refutedTimestamp, wakeTimestamp);
            scope.schedule(call);
        });
        scope.cutWakeups.clear();
        scope.sleepingRoots.entrySet().removeIf(root -> {
            boolean wakes = root.getValue().wakeTimestamp() < scope.context.cutTimestamp;
            if (wakes) {
                scope.refutedTimestamp =
                        Math.min(scope.refutedTimestamp, root.getValue().dueTimestamp());
                scope.schedule(root.getKey());
            }
            return wakes;
        });
        scope.heldRoots.forEach((call, dueTimestamp) -> {
            if (dueTimestamp < scope.context.cutTimestamp) {
                scope.schedule(call);
            }
        });
    }

    /** Some group has further records. */
    public void repeatCallerSearches() {
        scope.unbound.forEach(scope::schedule);
        scope.unbound.clear();
    }

    /** Takes a step that the end offset has just passed. */
    public void addTailStep(LoadedRecord record) {
        CallState call = scope.store.findCall(record.getCallAddress());
        if (call != null) {
            scope.store.addRecord(scope.store.getData(call), record);
            scope.schedule(call);
        } else if (scope.requests.isKnown(record.getStep().request().id())) {
            scope.schedule(scope.store.loadCall(record));
        }
        packOldCalls(call);
    }

    public void onRequestChanged(long requestId) {
        for (CallState call = scope.store.findFirstCall(requestId); call != null; call = call.nextOfRequest) {
            scope.schedule(call);
        }
    }

    /** Evaluates the next call. Returns false if there is none. */
    public boolean evaluateNext() {
        scheduleSuspects();
        CallState call = scope.pollCall();
        if (call != null) {
            evaluate(call);
            // The round must see the speculative ones, or it would split their chain between tasks.
            scheduleSuspects();
        }
        return call != null;
    }

    private void scheduleSuspects() {
        for (Suspect suspect; (suspect = scope.fields.suspects.poll()) != null; ) {
            CallState call = suspect.owner() instanceof CallState owner
                    ? owner
                    : scope.store.loadCall(scope.fields.records.getRecord(suspect.offset()));
            if (suspect.speculative()) {
                CallData data = scope.store.getData(call);
                data.speculative = true;
                // It depends on the executor's carried writes.
                data.missCount = 0;
            } else if (call.deferred) {
                continue;
            } else if (scope.store.getData(call).awaitsCorrection()) {
                packOldCalls(null);
                continue;
            } else {
                suspectCount++;
            }
            scope.schedule(call);
            packOldCalls(call);
        }
    }

    private void evaluate(CallState call) {
        CallData data = scope.store.getData(call);
        evaluator.evaluate(data);
        call.released = false;
        evaluationCount++;
        // The walks of its other executions may have raised these. Its last walk has checked each step that stays.
        scope.fields.suspects.removeIf(suspect -> call.equals(suspect.owner()));
        scope.fields.workCount += 4;
        scope.store.onUse(data);
        if (data.settled != data.revisionOutdated) {
            data.revisionOutdated = data.settled;
            var _ = data.settled ? unpublished.add(data) : unpublished.remove(data);
        }
        packOldCalls(null);
    }

    /**
     * Frees memory, but keeps {@code kept} decoded. A call that has not changed for a while is likely to be final, so
     * its revision is published.
     */
    public void packOldCalls(@Nullable CallState kept) {
        scope.store.packOldest(kept, data -> {
            if (data.revisionOutdated && unpublished.remove(data) && !data.call.queued) {
                publishRevision(data);
            }
        });
        scope.fields.account.reserve(0);
    }

    /** Returns the number of the steps that have seen a difference since the last call. */
    public long drainSuspectCount() {
        long count = suspectCount;
        suspectCount = 0;
        return count;
    }

    public int getUnpublishedCount() {
        return unpublished.size();
    }

    /** Returns false if no revision was outdated. */
    public boolean publishNext() {
        if (unpublished.isEmpty()) {
            return false;
        }
        publishRevision(unpublished.removeFirst());
        return true;
    }

    private void publishRevision(CallData data) {
        data.revisionOutdated = false;
        scope.fields.workCount++;
        CallRevision revision = revisions.createRevision(data);
        if (revision != null || data.published.hash() != 0) {
            queue.addCall(data, revision == null ? CallRevisions.createWithdrawal(data) : revision);
        }
    }

    /** Returns the number of the items that no task has yet, including those that wait for the check of a handler. */
    public long countPendingItems() {
        return scope.items.size() + executions.countWaitingRoots();
    }

    public long getExecutionCount() {
        return executions.executionCount;
    }

    public long getEvaluationCount() {
        return evaluationCount;
    }
}
