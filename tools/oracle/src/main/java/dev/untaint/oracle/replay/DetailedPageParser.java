package dev.untaint.oracle.replay;

import dev.untaint.oracle.PageReader;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses a page of {@code GET /v1/history/page} in format 2. */
public final class DetailedPageParser {
    private static final int FORMAT_VERSION = 2;
    private static final int EFFECT_ATTEMPT = -1;
    private static final List<Reply.Status> STATUSES = List.of(Reply.Status.values());

    /** Gets the records of each shard in order, and those of different shards on several threads at once. */
    public interface Listener {
        void addStep(ShardId shard, RecordedStep step);

        void addActivation(ShardId shard);

        void addEffectAttempt(ShardId shard, long effectId);
    }

    private final PageReader input;

    private DetailedPageParser(PageReader input) {
        this.input = input;
    }

    /** Each step also goes to {@code stepListener}. */
    public static void parse(byte[] page, Listener listener, Consumer<RecordedStep> stepListener) {
        PageReader.forEachSection(page, FORMAT_VERSION, (shard, input) -> {
            DetailedPageParser parser = new DetailedPageParser(input);
            while (input.hasRemaining()) {
                input.readSigned(); // The position: timestamps order the steps.
                long epoch = input.readSigned();
                if (epoch == EFFECT_ATTEMPT) {
                    listener.addEffectAttempt(shard, input.readSigned());
                } else if (epoch != 0) {
                    listener.addActivation(shard);
                } else {
                    RecordedStep step = parser.readStep(shard.service());
                    listener.addStep(shard, step);
                    stepListener.accept(step);
                }
            }
        });
    }

    private RecordedStep readStep(String service) {
        long id = input.readRequestId();
        long senderId = input.readSigned();
        String key = input.readString();
        Request request = new Request(id, senderId, input.readString(), input.readString());
        String callPath = input.readString();
        Target target = Target.of(service, key, input.readString());
        int stepIndex = (int) input.readSigned();
        Order order = new Order((int) input.readSigned(), id + input.readSigned());
        long timeMillis = RequestIds.getTimeMillis(id) + input.readSigned();
        Value.Bytes callInput = readOptionalBytes();
        Long randomSeed = input.readByte() == 0 ? null : input.readSigned();
        List<List<Reply>> waits = readWaits();
        Reply end = input.readByte() == 0 ? null : readReply();
        return new RecordedStep(
                request,
                callPath,
                target,
                stepIndex,
                order,
                timeMillis,
                callInput,
                randomSeed,
                waits,
                readActions(id),
                end);
    }

    private @Nullable List<List<Reply>> readWaits() {
        long waitCount = input.readSigned();
        List<List<Reply>> waits = new ArrayList<>();
        while (waits.size() < waitCount) {
            List<Reply> replies = new ArrayList<>();
            for (long count = input.readSigned(); count > 0; count--) {
                replies.add(readReply());
            }
            waits.add(replies);
        }
        return waitCount < 0 ? null : waits;
    }

    private Reply readReply() {
        return new Reply(STATUSES.get(input.readByte()), readOptionalBytes());
    }

    private Value.@Nullable Bytes readOptionalBytes() {
        return input.readValue() instanceof Value.Bytes bytes ? bytes : null;
    }

    private List<Action> readActions(long requestId) {
        List<Action> actions = new ArrayList<>(2);
        for (int code = input.readByte(); code != 0; code = input.readByte()) {
            Action action = switch (code) {
                case 1 -> new Action.Get(input.readString());
                case 2 -> new Action.GetAll();
                case 3, 4 -> new Action.AtLeast(input.readString(), input.readSigned());
                case 5 -> new Action.Put(input.readString(), input.readValue());
                case 6 -> new Action.Add(input.readString(), input.readSigned());
                case 7 -> new Action.Apply(input.readString(), input.readString(), input.readValue());
                case 8 ->
                    new Action.Send(
                            requestId + input.readSigned(),
                            Target.of(input.readString(), input.readString(), input.readString()),
                            input.readBytes(),
                            input.readSigned());
                case 9 -> Action.DerivedRead.fromOp(input.readDerivedRead());
                case 10 ->
                    new Action.Emit(
                            requestId + input.readSigned(), input.readString(), input.readBytes(), input.readSigned());
                default -> throw new IllegalArgumentException("history page has an unknown op code " + code);
            };
            skipResult(action);
            actions.add(action);
        }
        return actions;
    }

    private void skipResult(Action action) {
        if (action instanceof Action.Get) {
            input.readSigned();
        } else if (action instanceof Action.Apply) {
            input.readValue();
        }
    }
}
