package dev.untaint.oracle;

/** Iterates over the operations of one field in order, optionally merged with the {@code get_all}s of its key. */
final class FieldCursor {
    private final ShardHistory shard;
    private int fieldOp;
    private int getAllOp;

    FieldCursor(ShardHistory shard, int field, boolean includesGetAll) {
        this.shard = shard;
        fieldOp = shard.getFirstOp(field);
        getAllOp = includesGetAll ? shard.getFirstGetAll(field) : Chains.END;
    }

    /**
     * Returns the next operation, or {@link Chains#END}. A derived read replaces the later get_alls of its step, and is
     * skipped if it has no updates.
     */
    int advance() {
        while (true) {
            int op = takeNextOp();
            if (op == Chains.END || shard.getKind(op) != OpKind.DERIVED_READ) {
                return op;
            }
            while (getAllOp != Chains.END && shard.getStep(getAllOp) == shard.getStep(op)) {
                getAllOp = shard.getNextOp(getAllOp);
            }
            if (!shard.getDerivedRead(op).updates().isEmpty()) {
                return op;
            }
        }
    }

    private int takeNextOp() {
        int op = Math.min(fieldOp, getAllOp);
        if (fieldOp < getAllOp) {
            fieldOp = shard.getNextOp(op);
        } else if (getAllOp < fieldOp) {
            getAllOp = shard.getNextOp(op);
        }
        return op;
    }
}
