package dev.untaint.core.step;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Removes the members with a default value from compact JSON, so that a resumed call equals its record after a
 * deployment has added a member to a type. The results are only compared. Their digests are part of the stored format.
 */
public final class DefaultMembers {
    /** A quote inside a string is escaped, so this matches only members. */
    private static final String MEMBER = "\"[^\"\\\\]++\":(?:null|false|0|0\\.0|\"\"|\\[]|\\{})";

    private static final Pattern LATER_MEMBER = Pattern.compile("," + MEMBER + "(?=[,}])");
    private static final Pattern FIRST_MEMBER = Pattern.compile("\\{" + MEMBER + "(?:,|(?=}))");

    private DefaultMembers() {}

    public static byte[] removeFrom(byte[] json) {
        if (json.length == 0 || (json[0] != '{' && json[0] != '[')) {
            return json;
        }
        String text = LATER_MEMBER.matcher(new String(json, ISO_8859_1)).replaceAll("");
        return FIRST_MEMBER.matcher(text).replaceAll("{").getBytes(ISO_8859_1);
    }

    public static StepResult removeFrom(StepResult result) {
        if (!(result instanceof StepResult.Call(List<CallTarget> targets))) {
            return result;
        }
        return new StepResult.Call(targets.stream()
                .map(call -> new CallTarget(
                        call.service(), call.key(), call.handler(), call.queryHandler(), removeFrom(call.input())))
                .toList());
    }

    static Op removeFrom(Op op) {
        return switch (op) {
            case Op.Put put -> new Op.Put(put.field(), removeFrom(put.before()), removeFrom(put.after()));
            case Op.Apply apply ->
                new Op.Apply(
                        apply.field(),
                        removeFrom(apply.before()),
                        apply.operation(),
                        removeFrom(apply.argument()),
                        removeFrom(apply.after()));
            case Op.Send send ->
                new Op.Send(
                        send.childId(),
                        send.service(),
                        send.key(),
                        send.handler(),
                        removeFrom(send.input()),
                        send.delayMillis());
            case Op.Emit emit ->
                new Op.Emit(emit.effectId(), emit.type(), removeFrom(emit.payload()), emit.delayMillis());
            case Op.Get _, Op.GetAll _, Op.AtLeast _, Op.Add _ -> op;
        };
    }

    private static Value removeFrom(Value value) {
        return value instanceof Value.Bytes(byte[] json) ? new Value.Bytes(removeFrom(json)) : value;
    }
}
