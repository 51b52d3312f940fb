package dev.untaint.server.admin.format;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.repair.Closure;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Adds to the open objects of a history's export the members that a check of a replay needs. */
record ExecutionJson(JsonGenerator json, IntFunction<Optional<Closure>> findClosure) {
    void writeStep(StreamRecord.Step step) {
        StepDetails details = step.details();
        json.writeNumberProperty("timestamp", step.timestamp());
        json.writeNumberProperty("epoch", step.epoch());
        json.writeNumberProperty("step_index", details.stepIndex());
        writeDocument("input", step.input() != null ? step.input() : details.calleeInput());
        if (details.randomSeed() != 0) {
            json.writeNumberProperty("random_seed", details.randomSeed());
        }
        if (details.incomplete()) {
            json.writeNullProperty("waits");
        } else {
            json.writeArrayPropertyStart("waits");
            details.suspensions().forEach(this::writeWait);
            json.writeEndArray();
        }
        if (details.callOutcome() != null) {
            writeReply(details.callOutcome(), details.output());
        }
    }

    void writeOp(Op op) {
        if (op instanceof Op.Send send) {
            json.writeStringProperty("service", send.service())
                    .writeStringProperty("key", send.key())
                    .writeStringProperty("handler", send.handler())
                    .writeNumberProperty("delay_ms", send.delayMillis());
            writeDocument("input", send.input());
        } else if (op instanceof Op.Emit emit) {
            json.writeNumberProperty("delay_ms", emit.delayMillis());
            writeDocument("payload", emit.payload());
        }
    }

    void writeCutover(int epoch) {
        json.writePOJOProperty(
                "cutover_timestamp",
                findClosure.apply(epoch).map(Closure::getCutoverTimestamp).orElse(null));
    }

    private void writeWait(Suspension wait) {
        json.writeStartObject().writeStringProperty("kind", Json.formatConstant(wait.kind()));
        json.writeArrayPropertyStart("replies");
        wait.replies().forEach(reply -> {
            json.writeStartObject();
            writeReply(reply.outcome(), reply.body());
            json.writeEndObject();
        });
        json.writeEndArray().writeEndObject();
    }

    private void writeReply(Outcome outcome, byte @Nullable [] body) {
        json.writeStringProperty("outcome", Json.formatConstant(outcome));
        writeDocument("output", body);
    }

    private void writeDocument(String name, byte @Nullable [] document) {
        if (document != null) {
            json.writePOJOProperty(name, Json.parseDocument(document));
        }
    }
}
