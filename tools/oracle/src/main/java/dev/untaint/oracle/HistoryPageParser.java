package dev.untaint.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Parses a page of {@code GET /v1/history/page} in format 1. */
final class HistoryPageParser {
    private static final int FORMAT_VERSION = 1;

    private final PageReader input;

    private HistoryPageParser(PageReader input) {
        this.input = input;
    }

    static void parse(byte[] page, Oracle oracle, Consumer<Step> listener) {
        PageReader.forEachSection(
                page,
                FORMAT_VERSION,
                (shard, input) -> new HistoryPageParser(input).readRecords(shard, oracle, listener));
    }

    private void readRecords(ShardId shard, Oracle oracle, Consumer<Step> listener) {
        long position = 0;
        while (input.hasRemaining()) {
            position += input.readSigned();
            int epoch = (int) input.readSigned();
            if (epoch != 0) {
                oracle.addActivation(shard, position, epoch);
                continue;
            }
            long requestId = input.readRequestId();
            long parentId = input.readSigned();
            String key = input.readString();
            Step step = new Step(
                    shard,
                    position,
                    key,
                    requestId,
                    parentId,
                    input.readString(),
                    input.readString(),
                    readOps(requestId));
            oracle.addStep(step);
            listener.accept(step);
        }
    }

    private List<Op> readOps(long requestId) {
        List<Op> ops = new ArrayList<>(2);
        for (int code = input.readByte(); code != 0; code = input.readByte()) {
            ops.add(
                    switch (code) {
                        case 1 -> new Op.Get(input.readString(), input.readSigned());
                        case 2 -> new Op.GetAll();
                        case 3, 4 -> new Op.AtLeast(input.readString(), input.readSigned(), code == 3);
                        case 5 -> new Op.Set(input.readString(), input.readValue());
                        case 6 -> new Op.Add(input.readString(), input.readSigned());
                        case 7 ->
                            new Op.Apply(input.readString(), input.readString(), input.readValue(), input.readValue());
                        case 8 -> new Op.Send(requestId + input.readSigned());
                        case 9 -> input.readDerivedRead();
                        default -> throw new IllegalArgumentException("history page has an unknown op code " + code);
                    });
        }
        return ops;
    }
}
