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

    /** Returns the next operation, or {@link Chains#END}. */
    int advance() {
        int op = Math.min(fieldOp, getAllOp);
        if (fieldOp < getAllOp) {
            fieldOp = shard.getNextOp(op);
        } else if (getAllOp < fieldOp) {
            getAllOp = shard.getNextOp(op);
        }
        return op;
    }
}
