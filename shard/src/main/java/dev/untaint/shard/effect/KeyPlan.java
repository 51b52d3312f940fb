package dev.untaint.shard.effect;

import dev.untaint.model.codec.Codecs;
import java.util.ArrayList;
import java.util.List;

/** The decisions for one key, which may be on disk. One thread uses it at a time. */
public final class KeyPlan implements AutoCloseable {
    private final Scratch scratch;
    private final List<PairingDecision> decisions;
    private int reconciliationCount;

    KeyPlan(Scratch scratch) {
        this.scratch = scratch;
        decisions = new ScratchList<>(
                scratch,
                Codecs.get(PairingDecision.class),
                decision -> decision.pairing().estimateBytes());
    }

    void addDecision(PairingDecision decision) {
        decisions.add(decision);
        reconciliationCount += decision.pairing().isReconciliationDue() ? 1 : 0;
    }

    public int getDecisionCount() {
        return decisions.size();
    }

    /** Returns the number of the decisions with a reconciler. */
    public int getReconciliationCount() {
        return reconciliationCount;
    }

    /** Returns the decisions from {@code firstIndex} up to the one that reaches {@code fullBytes}. It may block. */
    public List<PairingDecision> readPage(int firstIndex, long fullBytes) {
        List<PairingDecision> page = new ArrayList<>();
        for (long byteCount = 0; firstIndex + page.size() < decisions.size() && byteCount < fullBytes; ) {
            page.add(decisions.get(firstIndex + page.size()));
            byteCount += page.getLast().estimateBytes();
        }
        return page;
    }

    /** Frees the disk space. That of a plan which is only dropped is freed by the garbage collector. */
    @Override
    public void close() {
        scratch.close();
    }
}
