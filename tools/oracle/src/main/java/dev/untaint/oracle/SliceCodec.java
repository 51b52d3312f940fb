package dev.untaint.oracle;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes the fields that rule 4 needs from one slice of the keys. Each field becomes a key of its own. */
final class SliceCodec {
    private static final OpKind[] KINDS = OpKind.values();
    private static final int END_OF_FIELD = -1;
    private static final int ABSENT_LENGTH = -1;
    private static final int INTEGER_LENGTH = -2;

    private SliceCodec() {}

    static void writeShard(DataOutput output, ShardHistory shard, List<Justification.FieldTask> fields)
            throws IOException {
        output.writeUTF(shard.getId().service());
        output.writeInt(shard.getId().index());
        output.writeInt(shard.getActivationPositions().size());
        for (long position : shard.getActivationPositions()) {
            output.writeLong(position);
        }
        output.writeInt(fields.size());
        for (Justification.FieldTask task : fields) {
            var cursor = new FieldCursor(shard, task.field, true);
            for (int op = cursor.advance(); op <= task.lastOp; op = cursor.advance()) {
                output.writeByte(shard.getKind(op).ordinal());
                output.writeLong(shard.getPosition(shard.getStep(op)));
                output.writeInt(shard.getMember(shard.getStep(op)));
                writeArguments(output, shard, op);
            }
            output.writeByte(END_OF_FIELD);
        }
    }

    /** All requests outside the closures get the index {@code survivor}. */
    static ShardRecords readShard(DataInput input, int survivor) throws IOException {
        var shard = new ShardRecords(new ShardId(input.readUTF(), input.readInt()));
        for (int count = input.readInt(); count > 0; count--) {
            shard.activationPositions.add(input.readLong());
        }
        for (int count = input.readInt(); count > 0; count--) {
            int key = shard.addKey("");
            for (int kind = input.readByte(); kind != END_OF_FIELD; kind = input.readByte()) {
                long position = input.readLong();
                int member = input.readInt();
                List<Op> ops = List.of(readOp(input, KINDS[kind], "field"));
                var step = new Step(shard.id, position, "", RequestIds.NONE, RequestIds.NONE, "", "", ops);
                shard.addStep(step, key, member == Members.NONE ? survivor : member);
            }
        }
        return shard;
    }

    private static void writeValue(DataOutput output, Value value) throws IOException {
        switch (value) {
            case Value.Absent _ -> output.writeInt(ABSENT_LENGTH);
            case Value.Int(long number) -> {
                output.writeInt(INTEGER_LENGTH);
                output.writeLong(number);
            }
            case Value.Bytes(byte[] bytes) -> {
                output.writeInt(bytes.length);
                output.write(bytes);
            }
        }
    }

    private static Value readValue(DataInput input) throws IOException {
        int length = input.readInt();
        if (length < 0) {
            return length == ABSENT_LENGTH ? Value.ABSENT : Value.of(input.readLong());
        }
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        return Value.of(bytes);
    }

    private static void writeArguments(DataOutput output, ShardHistory shard, int op) throws IOException {
        switch (shard.getKind(op)) {
            case SET_OTHER -> writeValue(output, shard.getOtherValue(op));
            case APPLY -> {
                output.writeUTF(shard.getApplication(op).operation());
                writeValue(output, shard.getApplication(op).argument());
                writeValue(output, shard.getApplication(op).result());
            }
            case DERIVED_READ -> writeDerivedRead(output, shard.getDerivedRead(op));
            default -> output.writeLong(shard.getArgument(op));
        }
    }

    private static void writeDerivedRead(DataOutput output, Op.DerivedRead read) throws IOException {
        output.writeLong(read.version());
        output.writeInt(read.updates().size());
        for (Op.DiscardedUpdate update : read.updates()) {
            String operation = update.operation();
            output.writeBoolean(operation != null);
            if (operation != null) {
                output.writeUTF(operation);
            }
            writeValue(output, update.argument());
            output.writeInt(update.checks().size());
            for (Op.AtLeast check : update.checks()) {
                output.writeLong(check.threshold());
                output.writeBoolean(check.result());
            }
            Value readValue = update.readValue();
            output.writeBoolean(readValue != null);
            if (readValue != null) {
                writeValue(output, readValue);
            }
        }
    }

    private static List<Op.DiscardedUpdate> readUpdates(DataInput input, String field) throws IOException {
        List<Op.DiscardedUpdate> updates = new ArrayList<>();
        for (int updateCount = input.readInt(); updateCount > 0; updateCount--) {
            String operation = input.readBoolean() ? input.readUTF() : null;
            Value argument = readValue(input);
            List<Op.AtLeast> checks = new ArrayList<>();
            for (int checkCount = input.readInt(); checkCount > 0; checkCount--) {
                checks.add(new Op.AtLeast(field, input.readLong(), input.readBoolean()));
            }
            updates.add(
                    new Op.DiscardedUpdate(operation, argument, checks, input.readBoolean() ? readValue(input) : null));
        }
        return updates;
    }

    private static Op readOp(DataInput input, OpKind kind, String field) throws IOException {
        return switch (kind) {
            case GET -> new Op.Get(field, input.readLong());
            case DERIVED_READ -> new Op.DerivedRead(field, input.readLong(), readUpdates(input, field));
            case GET_ALL -> {
                long _ = input.readLong();
                yield new Op.GetAll();
            }
            case AT_LEAST_TRUE, AT_LEAST_FALSE -> new Op.AtLeast(field, input.readLong(), kind == OpKind.AT_LEAST_TRUE);
            case SET_INTEGER -> new Op.Set(field, Value.of(input.readLong()));
            case SET_OTHER -> new Op.Set(field, readValue(input));
            case ADD -> new Op.Add(field, input.readLong());
            case APPLY -> new Op.Apply(field, input.readUTF(), readValue(input), readValue(input));
        };
    }
}
