package dev.untaint.shard.stream;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.lineage.Branch;
import dev.untaint.model.lineage.HistoryMark;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.model.lineage.StreamReceipt;
import dev.untaint.protocol.message.StreamMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the shard's {@link StreamReceipt}, in memory and beside its store, across sessions. With it the group detects
 * that its log has lost acknowledged appends, and the shard that its store belongs to another history.
 *
 * <p>The receipt of a new branch is fsynced before the store gets a record. A crash may lose later receipts.
 */
public final class ReceiptKeeper {
    private static final Codec<StreamReceipt> CODEC = Codecs.get(StreamReceipt.class);
    private static final long SAVE_INTERVAL_MILLIS = 1_000;

    /** A shard without an acknowledgement for this long has its group check the receipt, and repeats that. */
    private static final long CHECK_INTERVAL_MILLIS = 750;

    private final ShardContext context;
    private final StoreWriter storeWriter;
    /** Null until the stored receipt is read. Its position is replaced by {@link #position}. */
    private @Nullable HistoryMark mark;

    private long position;
    private long sequence;
    private long timeMillis;
    private long savedSequence;
    private long savedPosition;
    private boolean savedHasSteps;
    private long saveMillis = Long.MIN_VALUE;
    private long checkMillis;
    private long prefetchedCopyId;
    private boolean settingAside;
    private boolean saving;
    private boolean checking;

    /** This process has been part of the history, so that a log of another one has replaced it meanwhile. */
    private boolean hasHadContact;
    /** The store is of another history, and has yet to be set aside. */
    private boolean storeObsolete;

    public ReceiptKeeper(ShardContext context, StoreWriter storeWriter) {
        this.context = context;
        this.storeWriter = storeWriter;
    }

    /** Reads the stored receipt unless that is done. Call it at the start, and when the store's tasks were dropped. */
    public void loadReceipt(Runnable onLoaded) {
        saving = false;
        settingAside = false;
        if (mark == null) {
            storeWriter.submit(this::readReceipt, receipt -> {
                setReceipt(receipt);
                if (receipt.hasSteps()) {
                    storeWriter.markHasSteps();
                }
                onLoaded.run();
            });
        }
    }

    /** Returns the receipt to send. While the process runs, its history does not end, so no later one supersedes it. */
    public @Nullable StreamReceipt findReceipt() {
        return createReceipt(hasHadContact ? Long.MAX_VALUE : timeMillis);
    }

    private @Nullable StreamReceipt createReceipt(long untilMillis) {
        return mark == null
                ? null
                : new StreamReceipt(mark.withPosition(position), sequence, storeWriter.hasSteps() ? untilMillis : 0);
    }

    /** Starts the receipt of the new branch. Returns false if the store is of another history, and is set aside. */
    public boolean startBranch(StreamMessage.StreamOpened opened) {
        Lineage lineage = opened.lineage();
        boolean isValid = isPrefixOf(lineage, opened.endPosition());
        if (!isValid || storeObsolete) {
            setStoreAside();
        }
        setReceipt(new StreamReceipt(lineage.createMark(opened.endPosition()), 0, opened.writerEpoch()));
        recordContact();
        saveReceipt(true);
        return isValid;
    }

    /**
     * Moves a standby's receipt to the end of the stream. Returns false if the store is of another history, and is set
     * aside.
     */
    boolean followBranch(StreamMessage.Followed followed, boolean firstInSession) {
        Lineage lineage = followed.lineage();
        boolean isValid = isPrefixOf(lineage, followed.endPosition());
        if (!isValid || storeObsolete) {
            setStoreAside();
        }
        recordContact();
        // A failure of the store ends the session, and may have dropped the task that saves the branch.
        if (!isValid || firstInSession || mark == null || !mark.branch().equals(lineage.getLastBranch())) {
            setReceipt(new StreamReceipt(
                    lineage.createMark(followed.endPosition()),
                    0,
                    Math.max(
                            followed.clusterTimeMillis(),
                            lineage.getLastBranch().startMillis())));
            saveReceipt(true);
        } else {
            advancePosition(followed.endPosition());
            timeMillis = Math.max(timeMillis, followed.clusterTimeMillis());
        }
        return isValid;
    }

    /** The present branch has a durable record at {@code durablePosition}. */
    void advancePosition(long durablePosition) {
        position = Math.max(position, durablePosition);
    }

    private boolean isPrefixOf(Lineage lineage, long endPosition) {
        // Without a receipt a store proves nothing, so it is trusted only if no earlier owner can have written one.
        boolean isFirstOwner = lineage.getPreviousBranch().equals(Branch.INITIAL);
        return mark != null
                && ((mark.branch().equals(Branch.INITIAL) && !isFirstOwner)
                        ? position == 0
                        : lineage.contains(mark.withPosition(position), endPosition));
    }

    /**
     * Empties the store unless this process has filled it from the copy {@code copyId}. Returns false if the session
     * has been fetching another copy, and must restart.
     */
    public boolean prepareForPrefetch(long copyId) {
        boolean isOtherCopy = prefetchedCopyId != 0 && prefetchedCopyId != copyId;
        prefetchedCopyId = copyId;
        if (storeObsolete || !HistoryMark.EMPTY.equals(mark)) {
            setStoreAside();
            setReceipt(StreamReceipt.EMPTY);
        } else if (isOtherCopy) {
            storeWriter.wipe();
        }
        return !isOtherCopy;
    }

    /**
     * Call it before the shard starts or follows a branch. Until its first one, an added shard's store has only
     * prefetched records. No receipt identifies them, and their copy may have been discarded since. Returns false if
     * the session must restart.
     *
     * @param copyId the copy that has become the stream, or 0 if that is unknown
     */
    public boolean checkPrefetchedStore(long copyId) {
        return mark == null
                || !mark.branch().equals(Branch.INITIAL)
                || context.topology.withChanges(List.of()).findShard(context.info.id()) != null
                || prepareForPrefetch(copyId);
    }

    public void onAck(StreamMessage.AppendAck ack, long durablePosition) {
        position = durablePosition;
        sequence = Math.max(sequence, ack.sequence());
        timeMillis = Math.max(timeMillis, ack.clusterTimeMillis());
        recordContact();
    }

    /** Call it while the stream is open. */
    public void onTick(long nowMillis) {
        savePeriodically(nowMillis);
        StreamReceipt receipt = nowMillis >= checkMillis ? findReceipt() : null;
        if (receipt != null) {
            checkMillis = nowMillis + CHECK_INTERVAL_MILLIS;
            checking = true;
            context.group.sendToAll(new StreamMessage.CheckReceipt(receipt));
        }
    }

    /** Returns whether the shard has asked for a check since its last acknowledgement. */
    public boolean isChecking() {
        return checking;
    }

    void savePeriodically(long nowMillis) {
        if (nowMillis >= saveMillis && !saving) {
            saveIfChanged();
        }
    }

    public void saveIfChanged() {
        if (sequence != savedSequence || position != savedPosition || storeWriter.hasSteps() != savedHasSteps) {
            saveReceipt(false);
        }
    }

    private void setStoreAside() {
        storeObsolete = true;
        if (!settingAside) {
            settingAside = true;
            storeWriter.setAside(() -> {
                storeObsolete = false;
                settingAside = false;
            });
        }
    }

    private void recordContact() {
        checking = false;
        hasHadContact = true;
        context.groupStopReason = "";
        checkMillis = context.getMonotonicMillis() + CHECK_INTERVAL_MILLIS;
    }

    private void setReceipt(StreamReceipt receipt) {
        mark = receipt.mark();
        position = mark.position();
        sequence = receipt.sequence();
        savedSequence = sequence;
        savedPosition = position;
        savedHasSteps = receipt.hasSteps();
        timeMillis = receipt.timeMillis();
    }

    /** Runs on a background thread. The store may have records, also steps, that are newer than the saved receipt. */
    private StreamReceipt readReceipt() {
        byte[] bytes = context.store.readReceipt();
        StreamReceipt saved = bytes == null ? StreamReceipt.EMPTY : CODEC.decode(bytes);
        long lastPosition = Math.max(saved.mark().position(), context.store.getAppliedPosition());
        long untilMillis = !saved.hasSteps() && lastPosition > saved.mark().position()
                ? Math.max(1, saved.getWriterEpoch())
                : saved.timeMillis();
        return new StreamReceipt(saved.mark().withPosition(lastPosition), saved.sequence(), untilMillis);
    }

    private void saveReceipt(boolean shouldSync) {
        StreamReceipt receipt = createReceipt(timeMillis);
        if (receipt == null) {
            return;
        }
        saving = true;
        savedHasSteps = receipt.hasSteps();
        savedSequence = sequence;
        savedPosition = position;
        saveMillis = context.getMonotonicMillis() + SAVE_INTERVAL_MILLIS;
        storeWriter.submit(
                () -> {
                    context.store.saveReceipt(CODEC.encode(receipt), shouldSync);
                    return receipt;
                },
                _ -> saving = false);
    }
}
